# Early calls

**The problem.** After a verdict, the call, the answers and the install took three crossings, of which only the last depends on the verdict. And every join stopped the whole group for a round trip, though nobody had departed.

**Options.**

1. *Call in the ordinary way, but sooner.* That was [the head start](head-start.md), which ended views in fades.
2. *Hold sends from the early answer on.* Nothing would then need sealing anew. But on the root's side a held send waits for the install and three more crossings, where a sealed one is `partial` with the install. Not built.
   On the side without the sequencer it is the other way round, so that side does hold (O19).
3. *Two views open at once,* with the old one closed when all have said that they are done with it. It needs no sealing anew, but the cut is then not in the terms that the key binds. Not built.
4. *A call that stops nobody; the root's own stop is the cut.* Built, for both losses and merges.

For a loss, the call lives outside the phases, because a member in a phase neither moves nor reports, and this is just when the tree is being mended. The root uses it only if it fits the tree at the moment when it would have called anyway,
so who is in the view is decided as before. For a merge it goes through the phases, since it needs their patience, probation and audits.

**Numbers,** by the method of [three crossings](three-crossings.md). Each row adds to the one above.

| ms | wait p50 | p99 | p99.9 | split p50 | sends `unknown` |
| --- | --- | --- | --- | --- | --- |
| ee8c807e | 223 | 618 | 1,139 | 981 | 418 |
| three crossings | 173 | 588 | 1,081 | 991 | 412 |
| **prepared views, with O19** | 173 | 499 | 1,010 | 926 | 189 |
| the engine without ticks | 146 | 460 | 977 | 929 | 188 |
| **carrying on through merges,** two draws | 146 | 409, 440 | 962, 985 | 933, 947 | 183, 199 |
| the verdict by beats, and narrow searches | 146 | 317 | 790 | 731 | 131 |

In a trace, all 70 sides of splits used a prepared view. The answers were in 100 to 350 ms before the verdict, so the verdict is now nearly all of a split.

**What went wrong.**

- *Members were left out.* With the root cut off from all but one member at 600 ms, about one seed in six had a short view, against one in 300. The round trip that was saved had been the time in which the way round was found.
  So a member answers only when its searches are over, and nothing is prepared on long paths.
- *A false lead held sends for ever.* O19 first lasted as long as the doubt, which a lying parent can keep up. It now lasts a second.
- *A sequencer's deliveries can lag its log* (O11), so its cut is not always all that it numbered. `DECISION_BEFORE_DELIVERY` in the model shows the message delivered twice.
- Calling again whenever an answer named a leaver was too much. One that has answered asks everybody itself (V11).

**Left.** In a merge only the root's side carries on. The other side's sequencer could pass the call on as an early one and stop at its own answer. A leave still stops the group, as promise 5 demands.
