# B2552: a node that left and joins again lets a revoked device in

**Open.** Found by a model tester of the fixes. It is a part of [B2402](B2402-stalled-peer-lets-a-revoked-device-in.md).

**How it shows.** A node leaves a group, and is out of range while a member is revoked. It returns and joins while the peer that knows stalls for 3 s. It forms a view with the revoked device, which reads its message.

**Cause (read).** `Vetter.clears` waits long only after a sleep, or for a device that was lost. A fresh membership has lost nobody, so it goes by the short wait.

**Test.** `AskBeforeTrustTest.andByOneThatLeftAndJoinsAgain` is expected to fail. The test before it, without the leave, passes.
