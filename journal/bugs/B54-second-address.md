# B54: a laptop that gained a second address dropped out of its group

**How it showed.** Ben plugged a cable in. The pair split within 1.5 s, and was still apart 900 s later.

**Cause.** Ana dropped what came from Ben's new address, so he had to dial again. But her probes still reached him, and any packet that he heard put that dial off.

**Fix.** Only an answer puts it off. So a link that works one way is now dialled as a dead one is, down to once in 32 s.

**Test.** `TwoAddressesTest.aMemberThatGainsOneStaysInItsGroup`. On real processes, with [B58](B58-useless-sessions.md) fixed too, the two were in one view 10 s after the cable went in.

**Found by** review.
