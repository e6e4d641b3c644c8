# B522: asking before trusting breaks two figures (open)

**Found by** the tests, once [R7](../asking-before-trusting.md) was in.

**How it shows.** A twin takes over in a mean of a little over 5.5 s. The slowest heal of `merge-storm` takes about 6 s, against a bar of 5 s and a deadline of 10 s. In 2 of 18 draws of `crowd-3`, a send also waited over 2 s.

**Fixed for the crowd.** A joiner was admitted and called, since there was nobody to ask. Its registration then arrived, so that the group missed it, and its answer was vetted anew while all sends waited. An admission now stands for 5 s in that group, if the link stays in touch. The trial has its bar of 2 s again.

**`crowd-2` broke the same bar,** before that fix, in 5 draws of 24. In the three that were traced, a joiner called the roll 0.4 s after the join. It passed by 8 to 14 joiners that were still being asked about, and their second view followed at once.
A root could wait for those only if reports told it of them, which is not built.

**Fixed for a twin's slowest takeovers,** which took over 10 s in 3 of 560 at 600 ms and 2% loss. There were two causes. The twin asked a member that had dropped its session for the other twin's: the bare header was answered,
no handshake followed, and the twin waited its full 5 s. Such a peer is now dialled, which left 2 of 800. And the one dial after the verdict could be lost, so it is now made up to three times.
With both, none of 1,600 took over 9.5 s, and the mean broke its bar in 7 draws of 40, where it had in 24.

**Tried for `merge-storm`.** The links of the last fragments come up over 3 s after the second cut. These are the means of the slowest heal, over three draws each:

| version | heal | safe? |
| --- | --- | --- |
| as it is | 6.3 s | yes |
| the root does not wait to gather fragments | 6.3 s | yes |
| devices share the wait of a node that is already asking | 6.4 s | no: B702 |
| one question at once, and none a second later | 5.5 s | no: B501 |
| nobody asks | 4.8 s | no |

So the bar leaves 0.2 s, and no asking fits in that. Sparing a node that has kept in touch with its own side is [B140](B140-forgotten-revocation.md) again, since that side may not have heard either. The fragments would have to find each other 1.4 s sooner.

**Test.** `QuarantineTest`. `TakeoverTest.evenOnLongPathsIfTheFirstLeavesPolitely` is listed in `security`'s `open-bugs.txt`, and the bar of `merge-storm` is expected to break. A looser one beside it still holds.

**Its price on thin links.** The second dial also went out when the answer was only in a queue. All 212 of them in six draws of `narrow-radio` were on congested links, where it is now no longer sent. Runs with over six needless views fell from 6 to 1 of the first 24 draws, but the next 24 still had 7.
So the gain is not proved. At `07deb2b6` the rate was 4 of 34, against none of 124 at `4fefa38b`: that tail is older, and the trial can pass by luck.
