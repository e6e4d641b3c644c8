# B521: a restored deputy, or an authority whose whole disk was rolled back, revokes too little

**Open.** Its revocation misses a replacement that it issued after the copy was made.

**Cause.** A snapshot leaves no sign that the ledger is a copy, and a deputy's warrants leave no room for [a leap](../restored-authorities.md). `revoke --socket` fails if the node has met the device, and `--credential` or `--generation` then shuts it out.

**Test.** `RestoredDeputyTest`, which is expected to fail.

**Found by** reading, while [B509](B509-restored-authority-revokes-nothing.md) was mended.
