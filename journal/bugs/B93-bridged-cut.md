# B93: one bridged cut in five is not mended within 5 s

**How it showed.** Sixteen members at 280 ms are cut into halves that meet in one member. At 823493d, 31 of 150 seeds had no common view after 5 s; the test had five that did. Holding a view is not being reached, either: messages that were sent 5 s after the cut were everywhere 7 to 15 s after it in 28 seeds of 30, and never in the other two.

**Cause.** The halves made views of their own before the way round was used, for the reasons in [B62](B62-left-out.md), and then had to merge. Three more: a search that ended dropped a backup with a better root; an orphan left its inviter for a neighbour that had already answered;
and a member tried its ideal parent although that hung below it, so that its own old report came back to it and cost a view.
The slow messages are no fault. Each severed pair's verdict holds a member's sends for one confirmation (O13), and in a tree five links deep at 280 ms each that is 3 s.

**Fix.** B62's, and those three (T2, T5). Of 120 seeds, 2 now have no common view after 5 s, where about one in five had none. Sends made then were everywhere within 13.5 s of the cut. *Cost:* a member moves to its ideal parent only once its children have reported.

Tried and undone: a member that had answered a stand-in root also took a fresh invitation from the rest of its view. Of 300 seeds 13 were late, against 18. But it was then listed in a view that it never installed, and the case of [B19](B19-unknown-yet-delivered.md) came in 5 of 4,500 random schedules, against 2.
The three late seeds that were traced with it end in a tree five links deep or more, whose roll call alone takes over 2 s.

Two more were found in traces. The member that joins the halves doubted a parent that it had just taken, for an invitation that was older than that parent, and went back to the worse half. And a leaf answered a call in the same breath as it came, although it held an invitation to the true root. Of 600 seeds 25 are now late, where 35 were. The five of those that were traced end in a tree five or six links deep, whose roll call takes over 2 s.

**Test.** `WayRoundTest` and `BridgedCutTest`. Seeds 1 to 30 must all be in time. `wheneverTheCutComes`, under seeds 31 to 150, is expected to fail: when the cut may come at any point between heartbeats, 25 of 600 seeds are still late.

**Found by** review.
