# B600: a late MQTT message expired early

**Found by** the `mqtt` tester, a model.

**How it showed.** With `--keep 20s`, an order that was good for a day crossed a split with 19 s left, and a stored session dropped it.

**Cause.** The time left of its keeping was taken for the time left of its expiry.

**Fix.** The envelope says for how long it is kept, so a receiver knows its age. One from an older bridge is treated as before.

**Test.** `KeptTest.aLateMessageLosesOnlyTheTimeForWhichItWasKept`.
