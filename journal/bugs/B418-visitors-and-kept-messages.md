# B418: receipts waited for the author, and a visitor got no file

**How it showed.** At other nodes a message was owed for good to its own author, which only ran `pub`. A visitor's `get` failed for a file that had been sent in its view.

**Cause.** Only those who belong were listed, given messages or polled.

**Fix.** The author always counts as having its message. A list also has the view's visitors, marked as such: they may fetch, but are owed nothing and count as no holder. Each new set of visitors takes a feed.

**Test.** `HoldersTest.aMessageIsNotOwedToItsOwnAuthor` and `aVisitorMayHaveWhatIsSentInItsViewButIsNeitherOwedItNorItsHolder`.

**Found by.** The `library` tester, a model.
