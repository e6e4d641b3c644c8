# B877: a lost answer to a thin root took over a second to repair

**Found by** the survey of random networks, in seed 1040.

**How it showed.** A split took 6.3 s, of which one site's answer took 1.9.

**Cause.** A congested root spaces its receipts by up to half a second, and a loss shows only by a receipt.

**Fix.** A roll call's frame asks such a peer for a receipt at once, and is repeated if none has come in a round trip (L4). A sender whose own uplink is narrow does neither: with it, 15 seeds of `narrow-radio` missed 101 deadlines, against 68.

**Test.** `RepeatsTest.aLostFrameOfARollCallDoesNotWaitForSpacedReceipts`.
