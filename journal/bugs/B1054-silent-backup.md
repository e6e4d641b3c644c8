# B1054: a member waited for a dead backup, and was left out

**Found by** the trial `hunt-21`, in 4 draws of 200.

**How it showed.** A side of three made a view of two, and had its own up to a second late.

**Cause.** The third had taken a backup that was already cut off. That link had lately had round trips of 2 s, so it took 2.8 s to become suspect. Until then the member ignored the new root, whose offer was worse.

**Fix.** A backup that has not answered within a fade and the tree's round trip gives way to the next offer (T5). One draw of the 200 still failed.
*Cost:* a live backup behind a deep queue can be dropped for a worse one.

**Test.** `SilentBackupTest`.
