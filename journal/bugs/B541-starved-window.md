# B541: a starved node was sent far less than it could take

**Found by** the `stress` tester, a model.

**How it showed.** Six nodes had 15 groups and 750 messages a second. One had 2% of a core, and two others restarted in turn. 5,000 to 25,000 of 52,500 messages were never confirmed.

**Cause.** Peers kept 6 KiB in flight to a node whose cycles took 360 ms (L20). Its cycles were that long because it waited for its processor, so less shortened nothing. It was also its site's head in every group.

**Fix.** The window grows while the peer's answers are under a second late. A head that is starved for long stands aside (T13). A roll call can now wait about a second behind messages at such a node. See [the starved head](../starved-head.md).

**Test.** `StarvedMemberTest.itIsSentAsMuchAsItCanTakeInATurn`, which fails without the growth, and `aHeadThatIsStarvedForLongRelaysNoMore`.
