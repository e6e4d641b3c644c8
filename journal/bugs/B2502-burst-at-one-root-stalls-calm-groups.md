# B2502: one burst in many groups with one root stalls calm groups

**This bug is open.** The model tester of the core found it.

**How it showed.** Sixteen nodes on a local network without a fault each sent one message of 60 kB to each of 100 groups. In three runs, 51 to 94 views ended, nearly all as stalled. Outcomes took 30 to 36 s, and some were `unknown`.
B87 needs different roots, and here all groups had one.

**Cause,** as read from the code. Once the root's ration of 24 MiB is spent, `View.receive` drops each `Submit` (`Flow.isShedding`), and tells nobody. The senders repeat after 10 s (`Pending.isStuck`), all at once, and are dropped again.
The next repeat is 20 s later, and the view ends as stalled before it.

**Test.** `BurstAtOneRootTest.oneMessageFromEachMemberToEachGroupEndsNoView` is expected to fail. It scales the case down to 8 nodes, 16 groups and a ration of 1 MiB at the root. Outcomes come at once and after 10 s, and then views end.
With the whole ration, or with the sends spread over 8 s, all are `stable` and no view ends.
