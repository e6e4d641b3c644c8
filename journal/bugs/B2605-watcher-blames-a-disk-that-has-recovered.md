# B2605: a watcher went on blaming a disk that had recovered

**Found by** the store's hunt (`--busy` 26100128), and traced by a model.

**How it showed.** A watcher was told that its node's syncs failed. They worked again, but another member's disk had begun to hang. It got neither `caught_up` nor any word of that.

**Cause.** `watch_failed` was told once until the next `caught_up`.

**Fix.** It is told again when only another member's disk is left to wait for.

**Left.** The hunt still reports that seed. Its judge excuses a watcher only for a hung disk in its first view, and this one's wait began anew when its own disk recovered.

**Test.** `StoreFleetTest.aWatcherIsToldWhenOnlyAnothersDiskIsLeftToBlame`.
