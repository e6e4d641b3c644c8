# B1260: the authority's key opened the store of a key that never left its device

**Found by** a tester of the mends, a model.

**How it showed.** With the authority's directory and a backup of a device's state, `ca issue` made a key that read all of it. The device's own key had come from `ca request`.
At 7f75c2a6, SECURITY.md promised that a state directory without its credentials shows no content, and the authority's key could only enrol.

**Cause.** The fix of [B520](B520-issued-again-without-its-store.md) had every node leave its store's secret for the authority.

**Fix.** `ca request` marks the seed that it makes, and a node with such a key leaves nothing. Once its own two copies of the secret are on the disk, it deletes those under other keys: one that an earlier build left, or those of a store that it has inherited.
An earlier version's key is known by the `request` beside it. `--same-key` writes one for an issued key too, so it first leaves `reissue`, which says that the request shows nothing.

**Cost.** Such a device keeps its store only with `--same-key`. No design has both: the authority can make and enrol a new key by itself, so whatever that opens, the authority opens.
For the same reason it still opens the stores of `ca issue`, whose keys it has made and seen. Undoing that would bring back B520's loss in plain use.

**Still open.** An earlier version's key whose `request` was moved away looks just like one that `ca issue` made. To take both for private would abandon the stores of every fleet that is already enrolled at its next key.

A tester found two losses that this fix brought. A key from `ca request` deletes the copies under earlier keys, so going back to one finds the store empty. And an issued key on which an earlier build ran `--same-key` is taken for private. The fix stays, since the leak needed no such steps. Also, `reissue` outweighs a `request` that is put back later.

**Test.** `PrivateStoreTest`, whose `norAnEarlierVersionsWithoutItsRequest` is expected to fail, and `CaTest.onlyAKeyThatWasMadeOnItsDeviceKeepsItsStoreFromTheAuthority`.
