# B1051: pauses that came faster than proofs held sends for long

**Found by** a tester, a model, in the fix of [B841](B841-paused-member-used-a-leavers-key.md).

**How it showed.** A node at 600 ms from the others was paused for 0.6 s of every 0.85 s. Its view stood, but its sends waited 13 s where they had waited 1.6 s.

**Cause.** Each pause asked for a new marker and forgot the one under way, so a proof counted only if no pause fell between its marker and itself.

**Fix.** A proof frees the sends that were offered before its marker went out, although the node has paused since for up to 2 s (O13). Every member was there after they were offered, so no leave was confirmed before that.
A verdict or a longer pause still voids every marker.
*Cost:* such a send still waits for one proof, which is B841's price.

**Test.** `StutterTest`.
