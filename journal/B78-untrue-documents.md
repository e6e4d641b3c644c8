# B78: statements in the documents were untrue, and promises had been weakened

**How it showed.** A reading at 823493d found about 25 untrue or stale statements. Several promises had been softened after a run broke them: the deadlines, for one, were only "meant to hold".

**Cause.** The timing layer was rewritten, and the pages that were measured before it were kept. Failures were written down as limits.

**Fix.** The README promises the deadlines again, and lists the failures as known issues. Each stale page or figure says which code it is from.

Still open: nothing was measured again. `docs/client-api.md` still gives two limits to priorities (B67), and counts `hold_ms` from when a request is read. `SECURITY.md` still describes B48 to B52 as what a granted device can do.

**Test.** None.

**Found by** review.
