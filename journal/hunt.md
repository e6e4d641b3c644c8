# What the second hunt found

Seeds 1 to 20,000 failed 34 times at 3f2df0b and fail 7 times at fa82234. No run broke a promise of safety. Besides
[couriers](couriers.md) and [the work at 600 ms](long-ways.md), it took these. Each seed but 3520 is in `scenarios/regressions/`.

| seeds | what was wrong | the change |
| --- | --- | --- |
| 590, 1019, 5796 | Sends waited for ever in an open view. In 1019 the tree had turned over, so that its root was not the sequencer. | Such a root calls the roll (V1). A stale word from a parent during a fetch had the same effect, and was fixed beside it. |
| 3566 | A member was listed, gave up the attempt, and was taken to be "about to install" for 8 s. | That is believed for 1.5 s and three round trips. |
| 751 | A member that had just merged moved back to its ideal parent of the old view, which was by then its own child. | No move for comfort while the parent is in another view. |
| 11239, 17199 | A child was lost between its answer and the install. The new view listed it, and nobody had a link on which to miss it. | Its parent raises the alarm on installing (V4). |
| 1580, 2028, 3520 | 5 MB at 600 ms did not drain. The sequencer's allowance grew only if a message became stable within it, which a 60 KB one did not. | Six round trips while the uplink shows no limit (O8), larger windows for small groups, and a link's window that recovers from loss without a queue. |
| 8893 | A fade ended on a route 500 ms slower. | A peer that is heard again gets up to 650 ms more, once (L8). |

**The tail moves.** A change anywhere gives every seed another history, and hunts of the commits in between each failed on seeds that
the one before had passed. So a regression that passes shows less than the count over all 20,000 does, and the count is what
was watched. Seeds 1 to 20,000 were also the ones fixed against; no other range was run.

The last two fixes showed it again. At b12b84e five fail: four of the seven pass with nothing done about them, 15255 is new, and 3520
fails once more, so it went back to `scenarios/known-failures/`. There a call waits behind megabytes of messages on one link.

**Left failing:** [those five](../docs/protocol.md#where-the-deadlines-are-missed). One of them, 12787, could be passed by a longer verdict
on links between sites whose round trip is very short. That would fit the seed and not the problem, so it was not done.
