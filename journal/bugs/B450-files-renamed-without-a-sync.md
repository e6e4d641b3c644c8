# B450: `get` and `sub --resume` renamed files that were not on the disk

- **Found by** a reviewer of the record, a model.
- **How it showed.** By reading: after a power cut, a file that `get` had announced could be empty, and so could a bookmark.
- **Cause.** Neither synced the file or its directory.
- **Fix.** `get` syncs both. The bookmark is written in place, which a full disk allows too, and costs one sync for each batch of messages.
- **Test.** `KeptCommandsIT.aFileGoesByOneCommandAndALargerThanTheLimitIsRefused` traces the syncs.
