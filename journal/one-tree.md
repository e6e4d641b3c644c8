# One tree, mended before the verdict

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** One message in a hundred is 1.5 s of traffic in `relief-300`, and its four cuts touch
about 2.4 times the whole traffic between them. On paper, then, the p99 is the time from a cut to the
next confirmation, less about 0.6 s. A fade of 500 ms must be ridden out, so about 700 ms of that time
is fixed. All that can be saved is what comes after the verdict.

**Options**, weighed on paper only; just the last was built.

| | for | against |
| --- | --- | --- |
| The root deals out a new tree with each call | every view gets the ideal shape | the caller must know who of 300 is reachable; scattered and non-transitive cuts need special cases; any failed edge is a view change |
| Orphans offer finished subtrees, without a call | saves a round trip on the orphans' side | merging fragments freeze for longer; two kinds of view change |
| One lasting tree, mended from below | each orphan needs only one live better; edges move without a view | the root must know who is still on the way |
| Non-members relay, to share packets | fewer packets between sites | a view could span more than a side, and an outsider would carry acknowledgements |

**Chosen:** the lasting tree, with a *backup* parent taken at the first doubt (T3, T5). Because an
acknowledgement names whom it covers, a member can hang from two parents at once with no special case.
Attempts need no total order either: a member has one parent, and installs only what it answered last.

**What it gave.** The first run of `relief-300` on the simulator had a p99 of 603 ms, against a bar of
1,800. The paper estimate had been 500.

**What failed.** Nearly every later bug was in the mending, and none in the safety rules:

- Two parents that left at once were tried in turn for ever (hunt 80).
- A member that moved as a call passed was called by neither parent, left out, and merged back, again
  and again at 600 ms (hunts 220, 1387).
- A report that reached a new parent before its install was never applied, so a restart cost a second view.
- A roll call outlived the edge that it came by, and a resumed node sat in it for 8 s.
- An orphan trusted answers from before a second cut, and paid a verdict for each (hunt 21).

**Wrong guess.** I took it that a cut follows the sites unless a link within ours has failed, and searched
one member of each site. The outside check's splits ignore sites, and missed the 5 s in 11 of 99 sides at
600 ms. Small groups now try everyone. `scattered-satellite` reproduces it; see
[the figures](past-performance.md) for what is left.
