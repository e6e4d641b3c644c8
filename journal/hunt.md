# What the second hunt found

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

Seeds 1 to 20,000 failed 34 times at 3f2df0b and fail 7 times at fa82234. No run broke a promise of safety. Besides
[couriers](couriers.md) and [the work at 600 ms](long-ways.md), it took these. Each seed is in `scenarios/regressions/`.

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
fails once more, so for a while it was out of the tests.

## The third hunt

At b7292d7 none of seeds 1 to 20,000 fails. Where it was cheap, a failing scenario was also run under 32 to 64 other seeds, which tells a cure from a reshuffle.

| seeds | what was wrong | the change | failures under other seeds |
| --- | --- | --- | --- |
| 15977 | Two calls came again by a backup, and a member answered one attempt twice. Both its leaves went into the key. It was listed, so nobody gained a key, but [the audit](../docs/key-audit.md) rightly objected. | It remembers the attempts that it has taken (V2). | |
| 3520, 15255, 4316, 11932 | [A route taken for a queue, and an uplink unseen](routes-and-jams.md). | L16, L10 | 11932: 2 of 45, then 0 |
| 3411, 14313 | A member that could reach the root only through another was invited, came just too late, and needed a second roll call. | The one who invites waits for it (T9). | 14313: 21 of 32 with a first version, 2 with this |
| 16623, 18128 | Fetching waited for a window to grow, and for a request at each level. Without labels a root's rate took seconds to rise. | V7, L4, L10, and flat trees (T2). | 18128: 19 of 64, then 7 |
| 8943 | An invitation rested on a parent that had left. | Only by an edge that has been accepted. | |
| 12787 | A fade ended on a route 500 ms slower. | Waited for, unless the link is busy (L8). | 4 of 200 |
| 17037, 18621 | Deep makeshift trees at 600 ms. | **None of their own.** They pass with the changes above, perhaps by chance. | |

For 12787 the threshold is a price. `relief-60`'s wait p99 is 521 if links count as busy at a message every 120 ms, 530 at 60 ms, 560 at 40 and 584 at 30. The seed passes from 60, which was chosen.

For 18128, shortening the time for which deep members admit latecomers made the seed pass and changed nothing under other seeds, so it was not kept.

**These are the seeds that were fixed against.** The protocol's page of that time gives the count for fresh ones.

## Two more from fresh seeds

- **713732: a view stopped for good.** A leaver's `Gone` lay in a link through a cut, and arrived after the node had rejoined and become a member's backup parent.
  The member dropped the edge without a word, as one does with a leaver. The parent kept a child that never acknowledged again, and nothing became stable. Now it is told (`LateFarewellTest`).
- **702213: three left at once, and one was not confirmed.** It had heard another go just before it began to count, and did not count that.

At 11ab415 seeds 1 to 20,000 pass, and 11 of 60,000 fresh ones fail. Seven of the eight that I tried on the code from before these changes fail there too.
The protocol's page of that time sorts them.

## Both hunts on fresh seeds, at 8eb23ca6 and eedd4a83

Each had two threads of an overloaded machine for thirteen minutes. No failure was traced to its cause or mended, and no seed was tried on older code.

**The protocol's hunt,** at 8eb23ca6: 2 of seeds 91,000,000 to 91,001,199 failed. Neither broke a promise of safety.

| seed | what happened |
| --- | --- |
| 91000631 | A send missed its deadline at 16.5 s. It had its outcome only at 37.2 s, though the last fault had ended at 10.5 s. |
| 91001151 | One needless view. |

**[The store's hunt](store-hunt.md),** at eedd4a83: 8 of seeds 9,100,001 to 9,101,150 failed. Its last recorded run of fresh seeds had failed 1 of 3,000. Whether the store or the judge is wrong is not known.

| seeds | rule | what happened |
| --- | --- | --- |
| 9100263 | `NO_GAP` | An author's disk hung, and it saved a message with 35 s to live 108 s after it was asked. Another member's readers had the gap `out_of_reach`, and then neither the message nor a further gap. |
| 9100328 | `NOT_REPLACED` | A visitor's disk was emptied, and it sent a key again while alone. Seven minutes after it had met the other two, they listed only the older message, with no conflict. They also lacked two more messages that it listed. |
| 9100517 | `NOT_REPLACED` | An author lost its data twice, and sent a key again while its syncs failed. All three members listed both messages as in conflict, where the judge wants the older one replaced. |
| 9100134 | `FALSE_GAP` | A newcomer whose store had been removed had the gap `may_have_belonged`, though it had missed nothing. |
| 9100191, 9100608, 9100720, 9100941 | `UNDATED_GAP` | The same needless gap after reboots, which the judge classes with the limit B994. |

**Not run:** the protocol's hunt with `--roaming`, the loaded hunt, the store's hunt with `--small`, and any shrinking.
