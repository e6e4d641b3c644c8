# B2320: an upgraded authority signed a revoked key again

**Found by** the model tester of the operator's tools.

**How it showed.** 07192c7e revoked ben and gave the name to a deputy. After an upgrade the first `ca apply` signed the stolen key beyond that revocation, and the stolen laptop read later messages. `issue`, `sign` and `--keep` did the same.

**Cause.** An earlier version's appointment overwrote the name's line in the ledger, so any credential that lay in `--out` was taken for the device's. The file `losses` had the revocation, and nothing read it. Revoked *names* were refused, but nothing asked about *keys*.

**Fix.** `Ledger` owns the question, and every signature passes it. [The design](../revoked-keys.md) has its two rules. `ca show` and every verb that signs say if a revoked key has a valid credential already, and how to shut it out.

**Cost.** A ledger's line may gain `void=N` and `unsure`, which ae18ae94 does not read. The end of an earlier version's deputy asks for the credential of a device that has only been issued again.

**Test.** `RevokedKeyTest`, on files that 07192c7e and ae18ae94 wrote.
