# B2716. A polite restart waits 5 s for a peer that is off

**Found by** a model tester of the fix of [B2552](B2552-rejoin-takes-a-revoked-device-in.md), on real processes. With four sites 640 ms apart and 3% loss, 8 of 20 restarts had their key after 10 to 11.7 s, and one on clean links after 13.9. Before that fix they took 7.4 s.

**Cause,** by reading. A device that has left now gets the long wait for a silent peer (R7), since a stolen laptop may have been switched off politely. That wait begins only after the handshake and the tree.

**It is open.** The fix was kept, since the hole that it closed was worse. The wait could count from the device's first dial, which was not tried.

**There is no test.** On a simulated network of the same shape, without loss, a peer that is off added 2.7 to 3 s, and the key was in time in 32 draws.
