# B402: overwritten values never reached a later member

**How it showed.** One device put three devices' 150 MiB again. A newcomer lacked 377 of 2,610 keys for good.

**Cause.** A put that was no larger than what it replaced skipped its author's share, even if the old value was another's. A newcomer has nothing to replace, and takes only twice the share.

**Fix.** Taking over a key counts for the share, so such a put is refused. Clearings of others' keys may use twice the share, which is what others take. An author that is already beyond that must clear or hand over some keys; until then a newcomer says `watch_failed`.

**Test.** `DiskTest.takingOverOthersKeysCountsForTheShareSoALaterMemberHasRoomForAll`.

**Found by.** The `store` tester, a model.
