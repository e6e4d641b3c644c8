# B2534: a deputy signed a revoked key under a new name

**Found by** a model tester of the fleet's fixes.

**How it showed.** The authority revoked ben, and a deputy for ben2 signed a copy of ben's key under that name. The stolen laptop read again.

**Cause.** A signer is offline, so it cannot know [every revoked key](../revoked-keys.md). At first a deputy was only given those that were revoked by its appointment. That left later revocations, and the authority's ignorance of what a deputy has revoked.

**Fix.** A key keeps its name, and a name is revoked for ever, so no signer needs to know. `ca request --same-key` signs into its request that the key is not new, and every signer refuses such a request for a name that is free. A credential beside the request shows that the name has that key.
Another model tester found that `ca revoke --credential` forgot the key that it had in hand, which it now notes.

**Cost.** A device cannot be renamed with its key, and one that lost its request before it was ever signed makes a new key. An earlier version's request has no mark, and an earlier authority cannot read one that has. A thief can leave the mark out, but could as well ask with a fresh key: only the fingerprint guards against that.

**Test.** `RevokedKeyTest.norByASignerThatCannotKnowOfTheRevocation`, `aKeyThatWasRevokedByItsCredentialIsKnown` and `norByADeputyThatIsAppointedAfterwards`.
