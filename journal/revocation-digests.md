# Streams begin with a digest of the revocations

**The problem.** Every stream began with every revocation, ahead of any call, and revocations never expire. With 2,000 of
them, two nodes sent 338,049 bytes in the ten seconds after a heal, against 3,688 with none. That is 11 s of a 250 kbit/s link.

**What had to stay.** A node has its peer's revocations before it acts on a call or an answer (R1). So when the digests differ,
the *receiver* holds the stream's frames back. If the sender waited instead, every stream would start a round trip late.

**Finding what differs.** The figures are for 2,000 statements of about 85 bytes and one difference; only the last row was built.

| option | bytes | round trips |
| --- | --- | --- |
| the whole list | 170,000 | 1 |
| a fingerprint of each | 16,000 | 1 |
| hashes of 64 buckets, then the buckets that differ | 3,200 | 1 |
| a Merkle tree with 16 branches | 500 | 2 |
| an invertible Bloom lookup table of 24 cells | 380 | 1, and one more for each eightfold growth |

Digests differ most often just after a revocation, when the 5 s deadline is running, so round trips matter as much as bytes. We took the table.
A counter in place of all this would need the authority to number its statements, and would not describe a node that has the fifth but not the fourth.

**Measured** by `RevocationCostTest`, both directions together, with 2,000 in common:

| known to one side only | bytes |
| --- | --- |
| none | 3,720 |
| 1 | 4,468 |
| 2 here and 3 there | 4,771 |
| 60 here and 40 there | 17,004 |

**What it does not do.** A node with an empty disk asks each peer that speaks to it for the whole list, until the first copy has arrived.
