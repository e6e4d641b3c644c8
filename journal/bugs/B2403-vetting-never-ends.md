# B2403: the asking for revocations never ends

**Found by** a model, when the first form of [B2402](B2402-stalled-peer-lets-a-revoked-device-in.md)'s fix failed a test of relays.

**How it showed.** A node had a relay that was off, and another peer that answered once and fell silent. It then shared no view with a device that it could reach, for as long as the test ran.

**Cause.** Only the oldest round of questions is repeated, and a round counts for 5 s. After a wait of that length, each oldest round had a second left, and a relay's repeats take longer.

**Fix.** The repeats go to the oldest round that can still end in time.

**Test.** `AskBeforeTrustTest.soDoesOneWhosePeerAnswersOnceAndGoesOff`.
