# B101: false news of an uplink outlasted its sender's revocation

**How it showed.** A granted device told a neighbour that their uplink carries 4 GB/s, under the largest version. After its
revocation, and 30 s of overload on 64 kbit/s, the node still believed it, so its budget held nothing back.

**Cause.** A capacity is lowered only by a node that fills half of it, and no later news could have a higher version.

**Fix.** A revocation resets the version, and the capacity is measured afresh at the next congestion (D6). The cost: the first
congestion after any revocation finds a site knowing as little as when it started. Until the liar is revoked, the lie stands.

**Test.** `FalseCapacityTest`, in which the site comes back to under 100 kB/s.

**Found by.** Review.
