# B876: searches gave up on members that they knew to be there

**Found by** the survey of random networks, in seeds 1280 and 1108.

**How it showed.** A site made a view of itself, and merged a moment later.

**Cause.** In one, a single probe was lost, though its target had just been heard. In the other, a new root had invited the heads, and their replies queued on its narrow way in for longer than it waited.

**Fix.** A target that has been heard is waited for until it has been tried again (T5). Behind a narrow uplink the invited have a second more (T7). *Cost:* those waits, where a link is one-way.

**Test.** `SweepTest.oneThatIsHeardIsWaitedForUntilItHasBeenTriedAgain` and `NarrowUplinkTest.aNewRootWaitsForOneWhoseAttachmentQueues`. Other ways to be left out remain (B62).
