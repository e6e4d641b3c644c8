# B2553: urgent sends are refused for another group's normal flood

**Open.** Found by a model tester of the fixes.

**How it shows.** On 1 Mbit/s, a node sends 75 kB/s of `urgent` to one group and floods another at `normal`. About a third of the urgent sends are refused, steadily, though a higher priority is promised to go first in any group. A few small ones each second are never refused.

**Cause (read).** Between groups only `bulk` yields (`Link.claimRoom`). Urgent and normal groups take turns (O14), so the urgent one gets half of the link at most.

**Tried and undone.** A claim on a link had a priority, and other groups' normal messages yielded to an urgent one that waited for its number, as bulk does. The test passed.
But they were left a sixteenth of the link, and what was sealed could no longer be refused. The model tester of the fixes found sends with a hold of 2 s taking 37 to 77 s on 256 kbit/s, where they had taken 7 to 16. A hostile member could take as much. A fix must leave the others a larger share, or refuse them at their senders.

**Test.** `UrgentShareTest.norForOneInAnother` is expected to fail. The test before it, with the flood in the same group, passes.
