# B412: a keyed message outlived its replacement

**How it showed.** A device that was away until a replacement had expired kept the older message, and passed it on.

**Cause.** Nothing remembered a replacement after its expiry.

**Fix.** If the older one would last longer, the author signs a tombstone that lasts as long. No node shows or takes what a tombstone covers. Each keyed message costs one more lookup. Time for which a device is switched off can still let the older one outlast the tombstone.

**Test.** `KeyedTest.aMessageDoesNotOutliveItsReplacementAtADeviceThatWasAway`.

**Found by.** A model, reading what the documents admitted.
