# B2210: a reader's question queues behind polls for receipts

**Found by** the store's hunt with `--busy`, in seed 69, once B2200 was mended.

**How it showed.** After a burst of 60 files over a full uplink, followers waited for minutes.

**Cause.** Each file is polled for. Those polls came faster than the least share carried them, and questions to an author stood in the same queue.

**Fix.** Questions and their answers have topics of their own, and the newest goes first. Polls leave room in a link's queue for a whole reply.

**Test.** `StrainTest.aQuestionPassesThePollsForABurstOfFiles`.
