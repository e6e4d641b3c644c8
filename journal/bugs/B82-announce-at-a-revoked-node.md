# B82: revocations that followed a node's own went nowhere, and the command exited 0

**How it showed.** `ca revoke ca ana ben --socket` at ana's node reported both as taken. Only ana's own left the node, and ben
read on.

**Cause.** The files were handed over in the order given. The peers hung up on ana at the first, and the command did not look at
whether the node was itself revoked.

**Fix.** The node's own revocation goes last, after the peers have had their time to confirm the others. At a node that knows that
it is revoked, the command fails and says to use another. `status` says so at the top. A node that was revoked without being told
cannot know; there the command says that no peer has taken it.

**Test.** `AnnounceIT.aNodesOwnRevocationGoesLastAndAfterItNoOtherIsTaken`. In the first case the others now know of both, and ben
reads nothing.

**Found by.** A tester.
