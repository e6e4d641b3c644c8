# B640: the page dropped kept lines in three ways

- **Found by** the `clients` tester, a model, and the last two by a model, reading the code.
- **How it showed.** The line that found the disk full never appeared. An unproved copy hid the true line with its id. If the node refused to be followed, no more kept lines came.
- **Cause.** `Room` discarded live copies by its own idea of the disk's health, took any line with a known id for a repeat, and nothing looked at the subscription's end.
- **Fix.** The library's follower gives it what the disk cannot take. A proved line is shown after an unproved one that differs, which is struck out. The server follows again at its next status. It acknowledges nothing that matters, since every run follows from the start.
- **Test.** `ReadingIT.theLineThatFindsTheDiskFullIsShown`, `anUnprovedCopyDoesNotHideTheTrueLine`, `keptLinesStillComeAfterTheNodeOnceRefusedToBeFollowed`.
