# B233: a peer's name is not followed to its other addresses

**How it showed.** A `--peer` name had two addresses, and its node was at the second. In another case a stale record first led to another healthy node. Neither had a common view after 45 s.

**Cause.** Only a name's first address was taken, and a name was not looked up again once anybody answered there.

**Fix.** Its addresses take turns, 5 s each, until one is reached, and from then on it is still looked up once a minute. *Cost:* that look-up. A node cannot tell that it has reached the wrong peer, so the second case can take that minute. Since B242 the addresses are all tried at once.

**Test.** `LifecycleIT.eachAddressOfANameIsTried` and `PeerNamesTest.anotherNodeMayHaveAnsweredWhereItFirstLed`. The tester's first case now has one view; the second still had none after 45 s. `PeerNamesTest.andThenTheCorrectedRecordIsFollowedAsSoonAsASplitHeals` shows that minute, and is expected to fail.

**Found by** a tester.
