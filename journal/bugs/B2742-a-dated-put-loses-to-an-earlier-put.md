# B2742: a dated put lost to a put that was made before it

**Found by** the model tester of clients.

**How it showed.** A client put a key, and 30 ms later put it again with its true `date_ms`. On a disk whose syncs took 100 ms the first value stood, in 25 runs of 30, with no conflict.

**Cause.** A put without a date is stamped when the disk gets to it, which can be after the second one's date. Two dates in one millisecond were ordered by the jitter of their conversion.

**Fix.** `OwnPuts` notes when this node's highest put of a key was made: at its date, or else when the node read it. A dated put that was made no earlier is stamped after it.
That alone left 1 of 30 on a loaded machine, whose node read the first put over 30 ms late. So of puts that one client's backlog brought together, the later wins if its date lies within the time for which they may have lain unread (`Backlogs`).
Stamping every put as of its request was rejected, since a put under a claim must follow that claim's stamp.

**Cost.** Up to 16,384 notes of about 100 bytes for a group, within the bound on all caches.

**Test.** `DatedPutTest.itBeatsWhatItsNodeWasAskedForBeforeHoweverLateThatIsStamped`, and the one after it.
