# Deep trees, and limits that took their delay for a queue

**The problem.** In [`storm-1000` on 250 machines](storm-1000.md#the-third-run) the busy group fell two minutes behind, while the mean machine was no busier than before the surge.

## The causes

Reports and scenarios are in [results/deep-trees](results/deep-trees). `hot-300` on `crowded-core.toml` is the busy group alone, and takes under two core-minutes. A build that logged each limit showed these.

1. **The tree became a chain,** up to 16 deep where the ideal is 4. Only the depth above a parent was bounded, and each of the root's moves pushed everybody down.
2. **The limit took that delay for a queue.** Once an acknowledgement took longer than the horizon, each sample lowered the limit, which shortened nothing.
3. **The busiest sender had 32 KiB for each round trip** once the log passed 1 MiB, and needed about 77 kB a second. It also stopped whenever its oldest message was 0.7 s old.

A root that had handed on all its far children also took the tree's round trip for zero.

| single simulated runs; wait p50, p99 in ms | `hot-300` | after its heal | deepest | `storm-300`, dear cores |
| --- | --- | --- | --- | --- |
| before | 2,525, 7,738 | 2,387, 3,702 | 14 or more | 530, 3,078 |
| the horizon by height, earned windows, and the round trip | 2,902, 9,043 | 2,747, 4,864 | 16 | 512, 2,427 |
| and narrow parents push nobody below six; three delegates | 1,795, 8,262 | 1,886, 3,491 | 13 | |
| and children flee only a well-starved parent (kept) | 1,512, 6,477 | 1,570, 2,746 | 10 | |
| and slight starvation is no overload (dropped) | 2,670, 9,088 | 2,693, 4,970 | 11 | 527, 2,619 |
| and shedding from 75% (dropped) | 2,034, 8,800 | 2,010, 3,083 | 10 | 503, 2,715 |
| the second row, with no shedding at all | 3,862, 21,926 | 5,645, 22,477 | 8 | |

The mends of the second row were not timed apart, and none was timed alone on machines.

**Wrong guesses.** That shedding is useless where all are busy: see the last row. That the window towards a starved peer (L20) was the cap: it bound only at the few nodes that were truly full.
That beats and bare acknowledgements fill the machines: in `storm-300`'s surge they are 0.3% and 3.6% of the packets. Those of the message lane under 150 bytes are 32%, and only 30% of all are full.

## The question for real machines

The simulator shows three limits of Harrow's own that hold such a group back, but it drains within seconds where the machines took minutes. One large machine cannot run 1,000 nodes at this load.
So: **with those three mended, what holds the busy group back on 250 one-core machines?** The build for that run logs each sequencer's limit, each blocked link and sender, and each member's depth.

`storm-4000` also has what no real run has had: sites of 200, a large site's restart, half a minute of crashes and cuts, and so many machines that a first packet is delayed.
So before 1,000 machines are spent on it: **does a quarter of it hold on 260?** That is just enough machines for the delay.

No smaller cluster can answer the last question, which is the target itself: **does `storm-4000` hold on 1,000 one-core machines?**

## The answers

**On 250, the wait p99 fell from 72 s to 8.6,** and every promise held. The busy group's longest wait was under 10 s. Most of the slowest hundredth now waited for restarted sites. The machines were other ones than before, and 64% busy against 67%.
Children whose leases ran out in mid-surge seemed to stall the group for about 5 s, so a lease now stands still in a surge. That gain was not timed.

**On 260, the run failed, and was spoilt.** Copying the build took longer than I had allowed, so the nodes started 45 s late, and traffic began before the groups had formed. Its 6,940 broken deadlines and 927 needless views cannot be told apart from that. Nothing was missed, and the p99 was 31 s.
Six sites took their processors' delays for congestion, so the busy group's root kept 13 far children and fell a minute behind. An ample uplink no longer keeps them, which has a test and no timing.
The crashes, over two minutes later, brought waits of 49 s and late splits. That was a warning, and was neither mended nor run again before the large run.

**On 1,000, `storm-4000` failed** ([the figures](../docs/performance.md#many-machines)). No machine was lost, and 846 million deliveries showed no wrong key, order or `stable`.

| phase | slowest key, s | wait p99, s |
| --- | --- | --- |
| fifty sites are cut off; their heal | 6.1; 7.4 | 5.6; 39 |
| the busiest node crashes; it restarts | 2.4; 5.1 | 49; 35 |
| four sites crash; they restart | 4.7; 10.8 | 14; 38 |
| 720 joins; their leaves, of which some were not confirmed | 8.7; 6.4 | 10; 7 |
| two crashes a second, and cuts | many had none by the next fault | about 50 to 115, or missed |
| the last split; its heal | some had none; 13.0 | missed |

These are observations from the logs, and no cause was confirmed by a second run.

- **A few full machines held up many groups.** 1,812 of 1,885 findings of a bottleneck named a processor. The node named most, 83 times, was on a machine that was 97% busy over the whole run. In one of its groups, its site installed views 6 to 9 s after the root.
  Rank within a site goes by name alone, so the same few nodes are heads and delegates in all their groups, and nothing moves a head or a root for its processor. That is the next thing to build.
- **The lab added to the collapse.** During the crashes its own time rose from 12% of a core to 36%, while the nodes' stayed near 22%. On 54 machines some cut came over a second late, and one 12.7 s. Why was not found. The earlier phases failed without that.
- **The simulator was not asked first.** `storm-4000` on simulated machines would take about four times `storm-1000`'s 70 core-minutes, or more.

One view ended as stalled, which was not looked into. One packet failed authentication, as [two did in another run](storm-1000.md). The three runs cost 43, 59 and 494 core-hours.

On the simulator at `207391cc`, `slow-restart` held under ten fresh seeds, with heals of 5.3 to 7.7 s, and `busy-root` under three. `region-10000` at 1% of its load took 290 core-minutes.
