# B749: a dated kept send lived too long, or left no tombstone

**How it showed.** `date_ms` did not shorten its life on a real node. Where it did, the message that it had replaced came back. Both came with B917.

**Cause.** The store read the engine's time on its own clock, and only after the send.

**Fix.** It is given an age, with the send.

**Test.** `KeyedTest.aMessageDoesNotOutliveAReplacementThatWasOldWhenItWasSent`.

**Found by.** A tester of the fixes, a model.
