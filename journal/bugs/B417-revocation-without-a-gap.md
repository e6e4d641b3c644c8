# B417: a revocation withheld confirmed kept messages, with no gap

**How it showed.** A returning device shared a view with a holder, and was told nothing.

**Cause.** A revoked author's feeds were not offered at all.

**Fix.** They are offered without their messages, as if all had expired. An ask has one more byte, since older builds would refuse such a header.

**Test.** `HoldersTest.aRevokedAuthorsWithheldMessageIsAGapForThoseWhoLackIt`.

**Found by.** The `access` tester, a model.
