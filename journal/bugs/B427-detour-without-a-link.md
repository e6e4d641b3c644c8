# B427: nothing crossed a newcomer or a full disk that was the only way

**How it showed.** Two sites reached a third and not each other. If the member between them was a newcomer, or its disk was full, kept messages expired beside their holder, and values stayed stale.

**Cause.** A detour needed a link between its ends.

**Fix.** Without one after 4 s, the members on the tree carry its pieces, sealed from end to end (X10). Choosing another holder would have mended only one of the three cases. It costs under 40 bytes a piece, and those on the way must be of this build.

**Test.** `StoreFleetTest.aMessageCrossesANewcomerThatIsTheOnlyWayAndMayNotReadIt`, `andAFullDiskThatIsTheOnlyWay` and `TunnelEndTest`.

**Found by.** The `core` tester, a model.
