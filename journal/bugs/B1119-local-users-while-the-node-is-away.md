# B1119: the bridge refused the node's Unix group while the node was away

**Found by** a tester of the operator's tools, a model.

**How it showed.** Such a user could not connect for `--local` topics until the node was back.

**Cause.** [B505](B505-another-local-user.md) judges users by the socket's file, which a stopped node removes.

**Fix.** The rights that it last had hold meanwhile. Before a node has first started, only root and the bridge's own user get in.

**Test.** `LocalUsersTest.whileItsNodeIsAwayTheSocketsLastRightsHold`.
