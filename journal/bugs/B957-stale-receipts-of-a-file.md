# B957: an author's receipts of a file were stale

**How it showed.** An author that had left the group named devices as waiting for its file, though they had fetched it beside it. And a receipt that an emptied device had taken back returned at the author's restart.

**Cause.** The unasked poll was only for the message, and not for the file's parts. The removal of a receipt was not saved.

**Fix.** The author also polls for the parts, for as long as some device's share grows. That costs about 100 bytes a second for each member that is still fetching. A removal is saved.

**Test.** `HoldersTest.anAuthorLearnsUnaskedWhoHasItsFile` and `aReceiptThatItsDeviceHasTakenBackStaysSoAfterARestart`.

**Found by.** A tester, a model.
