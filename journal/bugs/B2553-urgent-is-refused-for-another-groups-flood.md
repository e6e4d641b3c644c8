# B2553: urgent sends are refused for another group's normal flood

**Open.** Found by a model tester of the fixes.

**How it shows.** On 1 Mbit/s, a node sends 75 kB/s of `urgent` to one group and floods another at `normal`. About a third of the urgent sends are refused, steadily, though a higher priority is promised to go first in any group. A few small ones each second are never refused.

**Cause (read).** Between groups only `bulk` yields (`Link.claimRoom`). Urgent and normal groups take turns (O14), so the urgent one gets half of the link at most.

**Test.** `UrgentShareTest.norForOneInAnother` is expected to fail. The test before it, with the flood in the same group, passes.
