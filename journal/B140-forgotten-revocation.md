# B140: a node that restarts with an empty disk shares a key with a revoked device that it meets first

**How it showed.** A node that knew of a revocation was restarted with an empty disk, and its only honest `--peer` was killed. It had a view with the revoked device for 0.13 s.

**Cause.** Inferred, and not traced: the revocation went with its disk, and the first peer that it reached was the revoked device.

**Fix.** None yet, and none was tried. Such a node cannot be told from a new one, and cannot know of a revocation until an honest peer tells it. To wait for one would stop two new nodes that are alone from ever talking. A short wait for its other peers would narrow the gap, and not close it.

**Test.** `ForgottenRevocationTest`, expected to fail.

**Found by** the promise check.
