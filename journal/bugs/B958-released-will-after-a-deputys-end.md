# B958: a released will fired after its deputy's end

**How it showed.** A client released its will while its node's credential was revoked. The node was restarted with its next one, and fired the will.

**Cause.** The note was removed only after the claim's end had been signed, which a revoked node refuses.

**Fix.** Such a node removes the note and signs nothing.

**Test.** `ClaimsTest.aNodeThatMaySignNothingStillDiscardsAWill`.

**Found by.** A tester of the operator's tools, a model.
