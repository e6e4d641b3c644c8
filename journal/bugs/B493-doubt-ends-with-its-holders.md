# B493: the doubt about an unfinished list ends with those who had it

**Found by** the model that made the fix, by reading.

**How it showed.** Over 16 devices are absent, and the only member that knows them goes before it has named them. Its neighbours then go too, and later members call their lists complete.

**Cause.** The number that was not reached (G13) is not passed on.

**Fix.** Doubts are passed on, and each node ends them by its own register (B694). *Cost:* about 40 bytes on each edge while a doubt stands.

**Test.** `OutlastingTest.theDoubtOutlastsThoseWhoHadIt`.
