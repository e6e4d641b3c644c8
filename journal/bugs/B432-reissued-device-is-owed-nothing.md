# B432: a deputy's end passed for a loss

**How it showed.** A device was issued again to outlast its deputy. At that one's end it lost what it was owed. A later tester showed that its own values and messages were voided too.

**Cause.** A revocation did not say whether the device was lost.

**Fix.** A warrant now ends one generation short of a block, and only the authority can sign a revocation of that generation. It does so for a name that it has issued again. `Successors` then still owes the device its messages, and takes its old signatures if a valid credential has the same key. A lost device's replacement gets a gap.

A deputy can replace a name nine times, where it could ten. One that an earlier build appointed still ends as a loss, with a gap. A holder that never heard a deputy's own revocation takes that device's replacement for the device.

A flag in the revocation would have made older nodes refuse it. Skipping a generation at the reissue, and voiding that one, would have locked a device out if an older ledger had used it.

**Test.** `ReissueTest`.

**Found by.** The `operator` tester, a model.
