# B582: one wrong bit in the store's clock expired everything

**Found by** the tester of the operator's tools, a model.

**How it showed.** Bit 37 of the saved time was set. Ten messages that were kept for a day were deleted at the next start, with no warning.

**Cause.** That row has no seal, and was trusted. So was a value's time of expiry.

**Fix.** The time has a sealed copy, which counts if it opens. Three plain copies were tried first, but they share a page, and the tester's case damaged them alike. A value is due only if its sealed record says so; a wrong column is written again.

**Test.** `DiskTest.aDamagedTimeExpiresNothing`.
