# B2606: brief contacts over a busy uplink starved a kept order

**Found by** a model tester of the fixes.

**How it showed.** A device was in reach for 9 s of every 22, and shared three views with the holders, whose uplink was busy. It never got an urgent kept order of 14 bytes.

**Cause.** [B2570](B2570-least-share-slows-a-merge.md) pauses the least share for the first 10 s of a contact, once in 20 s. Each of these contacts got a pause of its own.

**Fix.** The store is not paused on the new link itself. It has a neighbour there only once a view lists that one, so the merge which the pause protects is over. B2570's evidence was of the register, which is still paused.

**Cost.** A device that fetches from outside the view (H10) may draw on the share before it has merged.

**Test.** `BackgroundGateTest.butTheStoreHasItsShareOfABriefContact`.
