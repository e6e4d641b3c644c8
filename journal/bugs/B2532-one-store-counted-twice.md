# B2532: one store under two names stopped the node

**Found by** a model tester of the fleet's fixes.

**How it showed.** The usual state directory was a symbolic link to the one beside the credentials. The node refused to start, saying that both held a store.

**Cause.** The fix of [B2288](B2288-native-node-abandons-its-state.md) told places apart by their paths.

**Fix.** They are told apart by where they lead.

**Test.** `DefaultPathsTest`.
