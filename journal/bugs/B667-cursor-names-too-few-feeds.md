# B667. After a full disk, a follower was told most live messages again

- **Found by** a tester of the fixes, a model.
- **How it showed.** `sub --resume` printed 60 messages of 42 feeds while the disk was full, and its next run printed 36 again.
- **Cause.** The library's cursor names what was told ahead of the disk, and was cut to 400 characters so that it fitted a sector.
- **Fix.** It may have 64 KiB, or about 2,000 feeds, and shrinks as the disk catches up. `sub` writes what does not fit the sector behind it, with a checksum. That part is lost, and its messages repeated, if the file's own disk has no room for it.
- **Test.** `KeepingTest.aCursorNamesWhatWasToldLiveOfManyFeeds`, `BookmarkTest`.
