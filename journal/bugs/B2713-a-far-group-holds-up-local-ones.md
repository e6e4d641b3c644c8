# B2713. A starved node that starts holds up its local groups for a far one

[Joining first](../joining-first.md) caused it.

**Found by** the model tester of speed. A gateway with a twentieth of a core restarted into eight local groups, each with 100 messages a second, and an idle one 500 ms away.
The local groups' sends waited 3.6 to 6.2 s in six restarts of six. Without the far group, or before that change, they waited 0.2 to 0.4 s, and once 1.8.

**Cause.** `FirstViews` puts off a starved node's deliveries until all its groups are settled, for 5 s at most. It cannot tell a join that lacks the processor from one that waits for the network.

**What failed.** We tried holding nothing while the node has leisure, and the wait was the same to the millisecond. A node with leisure does not count as starved anyway, and one that waits for its processor has none.

**Fix.** A group waits only for those whose round trip is at most 180 ms longer than its own, which is a badly starved node's cycle. Beyond that a hop waits more for the network than for the processor. The crowded site's groups are 45 to 115 ms wide, so they wait for each other as before. That site was not run again.
The first form went by the tree's span, and changed nothing: a joiner's parent has yet to measure the new edge. So the joiner's own round trip to its parent counts too.

**Cost.** A crowded site that also has a far group gives that group less of its processor.

**Test.** `ColdGatewayTest`. Its first local delivery took 1.7 s with a far group. In the tester's script the local groups' sends now wait 0.2 s in the median restart.
