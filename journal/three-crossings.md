# Three crossings

**The problem.** A send crossed between sites four times: to the root, out to every site, the sums back to the root, and the total to the sender.
The last two exist only because the root did the adding. The [receipts](receipts.md) prove themselves, so anybody may add them.

**The method.** The simulator, one seed, on `relief-300` cut down to 46 nodes at the same 17 sites (4, 3 and 2 nodes each), with 15 groups, 500 messages a second and uplinks of 100 Mbit/s.
It takes 1.5 core-minutes. Lowering `--load` on the full scenario saves little: a tenth of the load still took 8. One draw moves this p99 by about 30 ms.

| ms | calm p50 | calm p99 | wait p99 | packets a second |
| --- | --- | --- | --- | --- |
| ee8c807e | 223 | 249 | 618 | 273 |
| shortcuts alone | 174 | 239 | 588 | 300 |

The calm p99 hardly moves, because one lost sum in sixteen sends a message back to the tree's way.

**Options.**

1. *Replace the tree's totals.* Then every pair of heads must work, and each needs repair, a detector and a rule for moves. Not built.
2. *Reliable frames beside the tree.* A repair takes a round trip, and the tree's total comes after half of one, so no repair would ever be of use. Each frame would also draw an acknowledgement,
   and two heads that cannot meet would give verdicts that hold sends (O13). Not built.
3. *Unreliable frames beside the tree.* Built. Nothing has to be right about them.

**Who decides.** One site that abstains makes all the others' packets useless, so the view decides as a whole (A10). A bit in every acknowledgement was the first idea. A frame that is sent only on a change costs thin networks nothing at all.

**A trap.** Had early totals shared the tree's frame, a false one would have displaced the true one at each relay, and the trace (A8) would have ended at an honest root. They are kept apart.

**Wrong guesses.**

- The first run of the full scenario gained nothing. Its uplinks are uncapped, and so were not *known* to be ample. That waited for the packet trains (L18).
- The lab took a log's start for the latest acknowledgement, and reported broken holds when a proof came before the word that it was stable.
- On 300 real processes that filled their machine, the shortcuts were nearly always off, since the heads were over half busy. They pay only once the engine is cheaper.

**Not tried:** sending each site's sums twice, which should bring the calm p99 down to about the p50.
