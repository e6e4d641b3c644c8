# B1232: a device came back from a backup without a gap

**Found by** a model that read V24's last sentence, which admitted it.

**How it showed.** On real nodes, a device stopped politely, and was backed up. It then talked apart, had the backup put back, and joined again. The listener got no gap.

**Cause.** The backup held the end that the listener had seen, and V24 takes that as proof that the device was in no other view.

**Fix.** The register holds its file's time of birth. With another it is a copy, and what it says of the device's latest acts counts for nothing: neither its ends, nor its duty to outbid joins ([B791](B791-old-disk-two-turns-behind.md)).
Each start makes a new file, so a backup that is written in place is found too. The inode was not used, since a deleted file's is often the next one given out. *Cost:* one gap in each group after any restore or move of the state directory.

**What it does not cover.** A snapshot, a backup of an earlier build, and a file system without such times. They look like the disk of [B705](B705-talk-apart-on-a-full-disk.md).

**Test.** `UnheardTest.norDoesOneWhoseBackupWasPutBack` and `RecordLogTest.aCopyIsKnownForOneUntilItHasBeenWrittenAgain`.
