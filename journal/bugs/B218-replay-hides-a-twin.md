# B218: a replayed dial hides a twin, and delays its takeover

**How it showed.** A stranger replayed a refused twin's dials, ten a second. The node never warned of the twin, and when the device that had the link was switched off, the dial that [B91](B91-two-of-one-name.md) makes at the verdict went to the stranger.

**Cause.** A refused dial is never proved, and yet its address took the one dial back in 10 s, and became the address of the last that was refused.

**Fix.** A refused dial draws a cookie, and its address counts only once that comes back countersigned (L1, S10). No packet has changed.
*Cost:* the warning comes a round trip later, and a device that a given peer refuses waits 4.9 s at its start, not 1.65 s (R6). Whoever can countersign, as a revoked device can, is still able to do this: see [B117](B117-strangers-use-up-handshakes.md).

**Test.** `TwinTest.norDoReplaysHideOne` and `orTakeItsDialAtTheVerdict`, on simulated time.

**Found by** review.
