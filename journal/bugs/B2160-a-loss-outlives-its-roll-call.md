# B2160: a child's loss outlived the roll call that it was lost in

**Found by** the trial `hunt-18358`, in which one draw had two needless views.

**How it showed.** After a heal among overlapping cuts at 600 ms, a view ended as it was installed, and a view of the same members followed. That cost up to two seconds, and could make the heal late.

**Cause.** A parent remembers a child that it loses after its answer, and raises an alarm when it installs a view that lists that child (V4). It went on remembering after the attempt had been abandoned. So it raised the alarm in a later view, for which the child had answered by another parent.

**Fix.** When a view is decided, the parent forgets the lost children that it did not fold into that attempt.

| `hunt-18358` | runs | late | with a needless view | most needless views |
| --- | --- | --- | --- | --- |
| its baseline, 4fefa38b | 1,317 | 72 | 20 | 1 |
| shortly before the fix | 120 | 8 | not counted | 2 |
| with the fix | 400 | 7 | 4 | 1 |

**Not explained.** The bug is older than the baseline, yet none of its runs had two needless views, while two later commits each had one such run in under a hundred. The heals that are still late were not traced.

**Test.** `LostAfterAnsweringTest`, and the trial.
