# B104: the tail of a long chain of links never gets a key

**How it showed.** In a convoy of 21 nodes at 200 ms a hop, each of which hears only its neighbours, the last eight had no key in 75 s, and the rest changed view every 6 s.

**Cause.** A member waits for its children for less the deeper it hangs, however deep its subtree is. It answers without them, and the next roll call fails in the same way.

**Fix.** None yet, and none was tried. The patience, the life of an attempt and the root's wait for reports would all have to follow the tree's height, which nobody is told today.

**Test.** `ConvoyTest`, expected to fail.

**Found by** a tester.
