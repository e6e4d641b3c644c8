# B34: over 8,192 revocations locked a new node out

**How it showed.** With 8,193 revoked names, or 7,800 long ones, a node with an empty disk never came to a view with its peer.

**Cause.** The whole list went in one frame, and a frame that is too long is dropped.

**Fix.** It goes in pages of 1,024. The two limits behind that one are lifted too: where the next sketch would fit no frame the
whole list is sent, and up to 18 MiB of the state file are read, where it was 4. No frame has changed.

**Test.** `ManyRevocationsTest`, in which both cases now reach their view, and `StateDirectoryTest.aMemoryOfNearlyEighteenMebibytesIsReadWhole`.

**Found by.** Review.
