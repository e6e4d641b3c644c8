# B103: proofs in reports exhausted a node's heap

**How it showed.** After B36's fix, a granted device that never joined ended a node with one report of 64 KiB in each of 40 groups.

**Cause.** Proofs were bounded on the wire, but each was taken apart into sets of up to sixty times its size. They were kept, and passed up, for any child.

**Fix.** A proof stays as bytes until its tag has been checked. A frame's proofs are bounded by their weight in memory, at 16 KiB. Those of a child that the view does not list are dropped, unless an install is awaited.
*Cost:* if over 200 separate subtrees of an old view hang from outsiders, some of its outcomes are `partial` that could have been `stable`.

**Test.** `JunkProofsTest`. On a real process, the same attack in the new format left the node running.

**Found by** a tester.
