# B2185: a file under a token was told twice, and its repeat needed room

**Found by** the model testers of kept messages and of the clients.

**How it showed.** `pub --once --file` was run again from a restored disk, and a device that had been away told both copies. With no fault, the repeat of a file of 90 MiB was refused for lack of room.

**Cause.** A first copy hid nothing while its file was incomplete, so that a lost disk could not take the file with it. But files are fetched after messages, so "not yet" passed for "never". And a file is handed over before its token is seen.

**Fix.** A repeat is always hidden, and `Attachments` lets its parts serve the first message: in downloads, in receipts, and in the gap for a file that never came. An author that lacks the first one's file answers as for any repeat, and stores the copy only to supply it.
A second model tester found that this copy reached a newcomer, though `pub` had said that nothing was sent. If it is for anybody new, it is now answered as a new message with `may_repeat`. The same tester found that `get` denied a copy that was hidden as a repeat; it now asks the node for that id. And a copy with a shorter `keep_s` took the file away early, so that is refused.
A node with tokens and no room counts a file's bytes without storing them, and refuses at the send unless that is a repeat.

**Cost.** Such a node refuses a new file only once it has all been handed over. A download that changes copies halfway fails its hash if the two were cut into different parts, and must be begun again.

**Test.** `TokensTest.aFileThatIsRepeatedIsToldOnce…`, `itsPartsServeAFirstMessage…` and `aRepeatNeedsNoRoomForItsFile`.
