# B2502: one burst in many groups with one root stalled calm groups

**Found by** the model tester of the core.

**How it showed.** Sixteen nodes on a local network without a fault each sent one message of 60 kB to each of 100 groups. In three runs, 51 to 94 views ended, nearly all as stalled. Outcomes took 30 to 36 s, and some were `unknown`.

**Cause.** Once its ration was spent, the root dropped what was submitted, and told nobody. The senders repeated after 10 s, all at once, and were dropped again.

**Fix.** Whoever drops an entry owes its sender a request to repeat it (`Resubmissions`, O9). That holds for every queue on the way up. It asks once it has room, for a quarter of the group's share at a time, and asks the next when those have answered. The cost is a new frame, `Resubmit`.

| real nodes on the JVM, all on four cores; one run each | views that ended | why |
| --- | --- | --- |
| the request alone | 77, 64 | Some requests were never sent: the link was flooded, or the sender had just moved. |
| it is a note that gathers until it leaves, and goes to all children if none speaks for the sender | 4, 2 | What waited at a forwarder overdrew its ration, so it ended a view for what came down. |
| shedding begins when half of the ration is spent | 0, 1 | The same, more rarely. |
| a view is ended only if what cannot be shed takes half of the ration by itself | 0 | |

**Tests.** `BurstAtOneRootTest` and `RationTest`. No test covers the second row.
