# B2402: a peer that stalls for a moment lets a revoked device in (narrowed)

**Found by** a model-run [check of the promises](../promise-runs.md), which paused the peer that knew. It is a part of [B140](B140-forgotten-revocation.md).

**How it showed.** From a pause of about 1.2 s, the revoked device got in at 4 of 8 returning nodes.

**Cause.** A stalled peer sends nothing, just like one that is off. Six questions in under 2 s were taken as proof.

**Fix.** A node that has slept, or lost the device by a split or its own restart, and is in touch with fewer than two others, waits 5 s for a silent peer (R7). That is what it already gave an answer that was on its way.
The cost: two or three devices that meet while a known peer is off have their key about 3.5 s later.

**Tried,** with the lab's trials. The hunt's baseline failed in 2 of 6,019 runs.

| who waits 5 s | `merge-storm` | hunt |
| --- | --- | --- |
| every such node | no key in time | late in 9 of 1,500, and two regressions miss their deadline |
| unless two peers outside its view have answered | no key in time | failed in 5 of 1,500 |
| **unless it is in touch with two others, in its view or not** | passes | 0 of 500 |

All three also waited at any start. That made first joins and a twin's takeover miss their tests' limits, so a start now counts only for a device of an earlier run's views, and for 7 s.

The longer wait broke the heal's 10 s for larger sides, until it was [tied to the sign of a revoked device](../waiting-for-a-stalled-peer.md). That page says what is left.

**Test.** `AskBeforeTrustTest.aPeerThatIsOnlyStalledIsWaitedFor`.
