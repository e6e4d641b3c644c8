# B2716. A polite restart waits 5 s for a peer that is off

**Found by** a model tester of the fix of [B2552](B2552-rejoin-takes-a-revoked-device-in.md), on real processes. With four sites 640 ms apart and 3% loss, 8 of 20 restarts had their key after 10 to 11.7 s, and one on clean links after 13.9. Before that fix they took 7.4 s.

**Cause.** A device that has left now gets the long wait for a silent peer (R7), since a stolen laptop may have been switched off politely. That wait begins only after the handshake and the tree.

**Fix.** The wait has [one deadline](../one-deadline-for-silent-peers.md), which counts from the handshake and leaves four round trips for the key. The tester's four restarts then took 6.7 to 7.4 s.

**Test.** `FarRestartTest.oneThatStoppedPolitelyHasTimeToSpare`. Without loss the key took 8.6 to 9.2 s, and now 7.4 s at most. The test asks that 2 s be left for lost packets.
