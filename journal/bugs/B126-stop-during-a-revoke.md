# B126: SIGTERM left a `revoke` that waited for the disk unanswered

**How it showed.** With syncs of 2 s, a client asked to revoke, send and report, and the node got SIGTERM. The client heard only `left`,
though the revocation was saved.

**Cause.** Since B32's fix an answer can wait for the disk, but a stopping node closed each connection that had nothing queued.

**Fix.** It also waits for that answer, and serves the requests behind it. A disk that takes longer than the stop's grace of 4 s may still
leave them unanswered.

**Test.** `SlowDiskTest.aNodeThatIsStoppedMeanwhileStillAnswers`. In the first case all three are now answered.

**Found by.** A tester, who was trying to break B32's fix.
