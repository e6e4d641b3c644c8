# B995: a gap said "expired" of messages that had not

**Found by** the store's hunt, in seed 2913.

**How it showed.** A device had an author's third message, and lacked the second, whose holders were out of reach. The third had the shorter life. When it expired, the device got an `expired` gap. A revoked author's messages were said to have expired too. A message that was skipped raised no gap at all, and `log` showed none.

**Cause.** There was one kind of gap, and it took all up to the last that had expired for gone.

**Fix.** `KeptGaps` gives each gap [a reason that is known](../kept-messages-say-what-is-known.md) (H12).

**Test.** `KeptGapsTest`, and `ExpiryTest.aLackingMessageHasNotExpiredJustBecauseALaterOneHas`.
