# B437: value under a revoked one (open)

**Found by** a model that read the documents against the promises.

**How it shows.** A value is cleared if a revoked device overwrote it, and it was put before its author knew of the revocation.

**Cause.** A node keeps only the latest value of a key.

**Test.** `aRevocationBringsBackWhatAThiefOverwrote`, expected to fail.
