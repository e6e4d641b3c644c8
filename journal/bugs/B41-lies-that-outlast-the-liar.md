# B41: a device broke the directory, or a node's address, beyond its own revocation

**How it showed.** After beacons that gave each root the largest pulse, twelve nodes had twelve backbones for good, and no new
group met. And a node on `0.0.0.0` kept whatever address the first device to speak had named.

**Cause.** A buried root was taken back only for a higher pulse. An address was never looked at again.

**Fix.** After a minute any pulse will do but the very one that was buried (D2). The address is that of the first peer that is not
revoked, and a bystander's only for want of another (D8). The cost: the directory may stay broken for a minute after the liar has gone.

**Test.** `DirectoryCaptureTest`, which now has one backbone and five groups of five, and `OwnAddressTest`.

**Found by.** Review.
