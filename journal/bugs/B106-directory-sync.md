# B106: `ca` failed where a directory cannot be synced

**How it showed.** With `fsync` of one directory made to return EINVAL, as some file systems do, `ca revoke --out` failed and told
no node. `ca init` failed, and left a key that no command took.

**Cause.** The fix of [B16](B16-ca-destroys-files.md) made every failure of that `fsync` fatal, after the file was in place.

**Fix.** A directory that cannot be synced, or may not be opened, is passed over, as PostgreSQL does. So is a node's state
directory. Any other error still fails, and removes a key that was just made. On such a file system a power cut can lose a new
file.

**Test.** `DirectorySyncTest`, on `/proc`. In the first case both commands now succeed.

**Found by.** A tester.
