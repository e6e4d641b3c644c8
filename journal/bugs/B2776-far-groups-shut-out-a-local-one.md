# B2776: busy far groups shut out a local group's large publication

**Found by** a model tester of this round's fixes. It came with the second fix of [B2520](B2520-one-publisher-shuts-out-the-nodes-other-senders.md).

**How it showed.** Loggers sent 1 kB readings to four groups over 96 kbit/s. A publication of 6 kB to an idle local group, and all behind it, did not go out in 90 s.

**Cause.** Small publications counted towards the slow groups' shared bound, but did not wait for it, so it never had room. And a group counted as slow until it had sent a large one.

**Fix.** Only what waits for the bound counts towards it. A group whose pace is unknown waits for no slow one, and only for the first large publications of other such groups, beyond 128 KiB and for 15 s at most.

**Cost.** A local group whose last large publication was held for over 2 s, as by a rekey, takes one turn among the slow ones.

**Test.** `WindowTest.farGroupsThatAreBusyHoldUpNoLocalOnesLargePublications` and the two after it.
