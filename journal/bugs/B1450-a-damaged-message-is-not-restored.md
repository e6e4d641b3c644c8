# B1450: a lone damaged message is no longer restored (open)

**Found by** a model that read the tests which the fix of [B967](B967-damaged-signature-of-a-run.md) had changed.

**How it shows.** The only holder of 200 fetched messages has one damaged record. With parity it passed on all 200, unless that one was the first of its run. Now it passes on 199.

**Cause.** [Digests took the place of parity](../damage-costs-one-record.md). They prove the sound messages, but cannot restore the damaged one. So two damaged records cost less than they did, and one costs more.

**A design, not built.** Keep the digests, and also the exclusive or of each 64 messages. The digest would check what that restores. Messages that came live have never had parity, and could be given it too.

**Test.** `ProofsTest.aLoneDamagedRecordIsMadeWholeAgain`, which is expected to fail.
