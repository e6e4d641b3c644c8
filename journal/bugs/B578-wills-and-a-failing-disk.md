# B578: a failing disk lost wills in three ways

**Found by** the `review` and `store` testers, both models.

**How it showed.** A will that fired on a full disk, while its node was alone, was never stored. A `refused` claim or release discarded a stored will. Moving the file away lost the wills of connected clients.

**Cause.** `Wills` let go of a claim before the disk had answered, and took a message's outcome for proof of a write.

**Fix.** A claim is whole in memory, and is written again if the file has lost it. It gives way only to one that is stored. A will with a key ends once it is both confirmed and stored, and keeps its stamp meanwhile.
A release that the disk fails holds all the same, and so ends `unknown`. To refuse it truly would fire the will of a client that had said goodbye.

**Test.** `FailingDiskTest`, the five cases of wills.
