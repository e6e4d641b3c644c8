# B695: a leave that only a stale member noted is undone by a restart

**How it showed.** Dan left with an emptied disk, beside cho, who had missed his last join. He restarted before the heal, and was named as missing again.

**Cause.** The first member's note ends the duty to outbid later joins.

**Fix.** The duty lasts for good if the leave came from an empty disk. That is safe now that a later join shows which leave it followed (B492). A disk that is old, and not empty, still gives it up at the first note.

**Test.** `OutlastingTest.aLeaveFromAnEmptiedDiskOutlastsBeingNotedByAStaleMember`, and `norDoesAnEmptiedOneThatIsPutBackAfterItsLeaveWasNoted` for the other side.

**Found by** a tester of the fixes, a model.
