# Halves that meet in one member, again

*Superseded by [the second timing layer](timing-layer.md): merging no longer depends on the length of the round trip (T6, T9). The rule numbers below are those of ebea54a and before.*

**The problem.** [The outside check](promise-runs.md#runs), with a fresh seed, had a group in one view only 10.07 s after a cut. Round trips were 600 ms, the cut went
through every site, and two members still reached both halves. [I had mended this once](cuts-through-sites.md#sides-that-meet-in-one-member), and saw no miss in 480 runs.
With heavier traffic, 450 messages a second and a few of 64 KiB, the simulator missed in 27 of 2,000 such cuts. (The scenario format has no such cut; a scratch build made it.)

**What twenty traces showed.** One roll call over a turned tree takes nearly 3 s, so there is time for one merge and not for two. Two things used it up.

1. A stranded root woke the bridge, which answered, and so was waited for: 2.4 s. The bridge could have offered itself as the way round, but only a child of the root was allowed to.
   So the half made a view of its own, for one second.
2. The bridge turned its tree over, and the better root called the roll the moment that it arrived. Its former ancestors were still on their way, and needed a second merge.

**Options.** Cuts, of 960, after which the last view came later than this. The rows marked *and* add to the last row in bold.

| | 8 s | 9 s | 10 s |
| --- | --- | --- | --- |
| as it was (480 cuts, doubled) | 180 | 46 | 12 |
| a sequencer that has been called numbers no more (480, doubled) | 164 | 50 | 8 |
| only: wait for one's former parent before answering | 149 | 29 | 6 |
| **any member may offer the way round** (480, doubled) | 100 | 54 | 14 |
| *and* hold back one's report until the former parent has come | 113 | 25 | 4 |
| ***and* hold back one's answer instead** | 65 | 18 | 7 |
| *and* the bridge does not wait for its root | 39 | 13 | 6 |
| ***and* it waits one round trip, not two** | 50 | 11 | 2 |
| *and* late children are called for two round trips longer | 44 | 12 | 2 |

The last column is mostly noise. On 2,000 fresh cuts, what ships has 76, 25 and 6, against 385, 120 and 27. The median went from 5.9 to 4.9 s and the worst from 13.0 to 10.4 s.
**So the miss is rarer and smaller, and not gone.** The next outside check had one such cut at 9.6 s.

**What it cost.** At first, a second on every ordinary heal at 600 ms: a former parent that had found the better tree by itself never came, and was waited for in full.
It now says so. Over 48 to 96 seeds each, the median run's slowest heal is 0.2 s longer in `fade-then-scatter`, 0.2 s shorter in `one-way-satellite`, and unchanged in `scattered-satellite`.

**What failed.** I committed the last row too, and `regressions/hunt-18128.toml` failed. Over 47 other seeds its median heal was 7.7 s with that row and 6.9 s without, so it went.
Then `hunt-514482.toml` failed, on full uplinks, and deep offers are now made only while no couriers are at work. That second step is weakly founded: under 200 other seeds the scenario fails
12 times on the old code, 10 times without the exception and 14 times with it. Both scenarios are at the edge, and that they pass with their own seeds says little.

**Wrong guess.** In the real run a site had to fetch 400 messages that the old sequencer numbered after the site had moved, so I first stopped the numbering. It made no difference that I could measure.
