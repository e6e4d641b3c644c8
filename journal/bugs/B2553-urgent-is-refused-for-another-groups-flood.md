# B2553: urgent sends were refused for another group's normal flood

**Found by** a model tester of the fixes.

**How it showed.** On 1 Mbit/s, a node sent 75 kB/s of `urgent` to one group and flooded another at `normal`. About a third of the urgent sends were refused, though a higher priority is promised to go first in any group.

**Cause.** A claim on a link had no priority, and only `bulk` yielded to it. Urgent and normal groups took turns.

**Fix.** A claim has its priority (`link.Claims`). While an urgent message waits for its number because a link is full, other groups add no normal ones, beyond their least share (O14). One that is already numbered makes no such claim, or a trickle of urgent messages would put its group's flood ahead of all others.
*Cost:* a hostile member can now take all but a sixteenth of a link from other groups, where it could take half ([B52](B52-copied-key.md)). Groups whose roots are different nodes of one site still share its uplink equally.

**Test.** `UrgentShareTest.norForOneInAnother`.
