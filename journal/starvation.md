# A starved processor looks like a full link

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** The first runs of `relief-300` with real processes shared the machine with 14 cores of
other work. They did not slow down: they collapsed, with waits of 35 to 90 s and groups that never settled.
The simulator had shown nothing of it. Diaries showed three loops.

1. **Windows.** They shrank on delay alone, and a busy peer delays like a queue. Calls waited 6 s,
   which I put down to tiny windows and the backlog behind them. Now it takes loss beside
   the delay (L4), and the backlog stays in the view's log, out of the way of calls.
2. **Moves during a roll call.** Doubt after 150 ms moved members, a move abandons the attempt, and that
   called for another. Now only a verdict or a call moves a member that is in one.
3. **Calls that starved fetches.** Each new call threw away the last one's unfinished flush: "not
   installed by" on ten views in a row. Now a member finishes the flush first (V7), and a root that
   sees no view settle waits longer each time.

After these, on a machine 94% busy: no violation, no needless view, wait p99 950 ms.

**Processor time** was then 0.071 cores a node, over the bar of 0.06. Three changes together made it 0.058
on a similarly loaded machine; I did not measure them apart. A node under steady load sleeps until its next
tick rather than waking for each packet, unless a view is changing. Groups to which nothing has happened are
not polled. Those that only have messages skip the tree's upkeep.

**On one-core machines** a single path stalled for about 0.8 s and two members were evicted, though all
others could reach them. Hence the way round by a sibling (T9), and more patience after stalls (L9). Site
heads filled their machines by packets rather than bytes, hence their longer ticks (L6).

**Wrong guess.** I first counted any late echo as a stall. On `quiet-radio` those are the uplink's queue, so
far links now count only while they carry messages and the uplink is at ease.
