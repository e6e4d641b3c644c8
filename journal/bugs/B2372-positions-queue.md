# B2372: TAK's positions queued, and silenced their connection

**How it showed.** On a thin uplink they showed over 10 s late, even at their own site. With the node frozen, chat behind 64 of them got no notice.

**Cause.** A connection was not read while 64 of its events were open, positions included.

**Fix.** Positions never stop the reading. Each client's wait for 2 s at most, the latest of each uid, behind a window that shrinks when they do not go out. Markers stop the reading only while the node is saving.

**Test.** `FeedTest`.

**Found by** the model tester of TAK and the archive.

**The first fix dropped too much.** A second model tester sent 1,500 tracks at once over an idle link of 600 ms, and the same half never crossed: the window alone used up their 2 s. While outcomes come within 1.5 s and nothing is refused, a position now waits up to 10 s. `FeedTest.aBurstCrossesWholeOnAWayThatIsLongAndNotFull`.
