# B513: the page is 404 under a folder whose name ends in `!`

**How it showed.** `GET /` gave 404 from a copy of the image in `new!/`.

**Cause.** The JDK splits a jar's URL at the first `!/`.

**Fix.** `Resources` then opens the jar by its path. The lab's report had the same fault.

**Test.** `WebCommandIT.itFindsItsFilesUnderAFolderWhoseNameEndsInABang`.

**Found by** the `operator` tester, a model.
