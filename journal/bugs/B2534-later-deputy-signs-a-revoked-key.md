# B2534: a deputy that was appointed after a revocation signed the revoked key

**Found by** a model tester of the fleet's fixes.

**How it showed.** The authority revoked ben, and then appointed a deputy for ben2. That deputy signed a copy of ben's key as ben2, and the stolen laptop read again.

**Cause.** A deputy was given only the ledger's lines for its own names, so it knew of [no revoked key](../revoked-keys.md).

**Fix.** It is also given each line that shows a revoked key.

**Cost.** A deputy's ledger has those names and public keys, and `ca show` lists them as revoked. It cannot know of a revocation after its appointment. Nor is it told of a key that an earlier version replaced under a name still in use, which only `issued` shows.

**Test.** `RevokedKeyTest.norByADeputyThatIsAppointedAfterwards`.
