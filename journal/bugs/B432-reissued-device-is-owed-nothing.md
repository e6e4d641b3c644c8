# B432: a deputy's end passed for a loss

**How it showed.** A device was issued again to outlast its deputy. At that one's end it lost what it was owed. A later tester showed that its own values and messages were voided too.

**Cause.** A revocation did not say whether the device was lost.

**Fix.** A warrant now ends one generation short of a block, and only the authority can sign a revocation of that generation. It does so for a name that it has issued again. `Successors` then still owes the device its messages, and takes its old signatures if a valid credential has the same key. A lost device's replacement gets a gap.

A deputy can replace a name nine times, where it could ten. One that an earlier build appointed still ends as a loss, with a gap.

**The end hid a loss.** It replaced the deputy's own revocation, so a holder that had been away gave the lost device's messages to its replacement. Nodes now keep and pass on both (R8).
An earlier version keeps one, so each stream with it then begins with a comparison. And an ended deputy's key, with the help of a device that is not revoked, can still have one of its own credentials count as lost.

**Members cleared its values.** One of an earlier version, or one that never met the new credential, took the end for a loss, and its clearings won half of the time. The device now signs its values again under the new credential (`Renewals`), a microsecond later, so they beat such a clearing and lose to any later put. Watchers are told each value once more.
The `store` tester broke the first form three ways. It tied with a will over the same value, so it now waits until it has caught up, and a will takes two microseconds. It revived a value that had expired elsewhere, so those that expire are left alone. And it had skipped values with a claim. An earlier version's will beyond a split can still tie, and so can any after two renewals. The renewal brought that bug.
It is still open for a device that has not done so before the end, and for values that expire. Holders could refuse the clearing, but the sides would then differ for good, since the exchange asks only for records that win.

A flag in the revocation would have made older nodes refuse it. Skipping a generation at the reissue, and voiding that one, would have locked a device out if an older ledger had used it.

**Last fix.** The end lists the keys that it spares, so no member takes it for a loss, and nothing is signed again. See [One key for a name](../one-key-for-a-name.md).

**Test.** `ReissueTest` and `EqualRevocationsTest`.

**Found by.** The `operator` tester, a model.
