# B2437: a will that is not retained can go over its client's later connection

**Open.** Found by the model tester of the clients.

**How it shows.** A truck moves to a node whose uplink is full. Its first message there is heard at its former node, in the same view. Its old connection then ends, and its will is the last word.

**Cause.** A claim has no live copy. It travels only by the exchange, which live messages overtake, so `Claims.fire` finds no later claim. The exchange's least share of a link has narrowed the window. A claim that went live, in its client's order, would close it.

**Test.** `LaterClaimTest.andAsSoonAsItsLaterConnectionHasBeenHeard` is expected to fail. It stands in for the full uplink by holding the exchange's pieces back for a second. The test before it, in which they come first, passes.
