# B1924: a repeat with no hold was refused every time

**How it showed.** `pub --once --hold 1`, at a node that was alone, said "refused" of a message that it had saved. `pub` had spent its hold on looking for members, and sent with a `hold_ms` of 0.

**Cause.** A send that has to wait first asks the disk for its token, and a hold of 0 ended before the answer came.

**Fix.** Such a send waits for that answer, for as long as any write with a hold of 0 waits for the disk.

**Test.** `OnceIT.theManualsCommandsCanBeRunAgain`. The disk of `OnceTest` answers too soon to show it.

**Found by** the test of [B1923](B1923-a-repeat-hides-a-failure.md).
