# B2284: `chat` in a pipe loses the kept messages that nobody has read

**Found by** the model tester of the commands and the bridge.

**Symptom.** `chat` wrote 50 kept orders into a pipe that nobody read, and its next run showed none.

**Cause.** It acknowledged a message as it wrote it.

**Fix.** It writes through `sub`'s `Handover`, and so waits for its reader at its end as `sub` does. The page, TAK and the archive follow by cursors, and acknowledge nothing.

**Test.** `PipesIT.whatChatHasLeftInAPipeComesAgain`.
