# B2241: a replaced or expired message came back from a holder that had been off

**Found by** the model tester of kept messages. The model tester of the record saw it in seed 90013, and an earlier run had left it as "a keyed message outlives a replacement that expires".

**How it showed.** A follower was told "ford: closed". After that had expired, a rebooted laptop brought "ford: open", which was told with no mark. A message could also come after its `expired` gap.

**Cause.** Only a held message or a live tombstone showed a replacement, and the word that a number was replaced or had expired only quieted gaps. A holder was never told that what it held had been replaced.

**Fix.** [Three kinds of knowledge](../final-fates.md) each keep a copy out. A holder that was off now hears which of its messages were replaced, and counts its time off for them, as for expired ones.
*Cost:* one note for each key whose message has expired, up to 16,384 a group.

**Test.** `FinalFateTest.aHolderThatWasOffBringsNothingBackAfterItsReplacementHasExpired`, and the two after it.
