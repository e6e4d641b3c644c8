# B2713. A starved node that starts holds up its local groups for a far one

**Open.** [Joining first](../joining-first.md) caused it.

**Found by** the model tester of speed. A gateway with a twentieth of a core restarted into eight local groups, each with 100 messages a second, and an idle one 500 ms away.
The local groups' sends waited 3.6 to 6.2 s in six restarts of six. Without the far group, or before that change, they waited 0.2 to 0.4 s, and once 1.8.

**Cause.** `FirstViews` puts off a starved node's deliveries until all its groups are settled, for 5 s at most. It cannot tell a join that lacks the processor from one that waits for the network.

**What failed.** We tried holding nothing while the node has leisure, and the wait was the same to the millisecond. A node with leisure does not count as starved anyway, and one that waits for its processor has none.

**Why it is open.** A mend must tell the two waits apart for each group, as by the round trip to its parent. But the crowded site's groups may reach other sites too, and only runs of that site can show that its heals stay in time. We made none.

**Test.** `ColdGatewayTest`, which is expected to fail. Its first local delivery takes 1.7 s with a far group, 0.2 s without, and 0.1 s with the hold switched off.
