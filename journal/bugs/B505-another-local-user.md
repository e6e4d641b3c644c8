# B505: any user of the machine speaks as its node

**How it showed.** A user whom the socket refused read through the default page and bridge, and its publication was `proved` as the node's.

**Cause.** Both took loopback for the operator.

**Fix.** `LocalUsers` finds the user at the other end in `/proc/net/tcp`, and admits it only if the modes of the socket and of its directories would. Invitations, passwords and `--allow-anonymous` replace that check.
The kernel lists a closed socket as root's, so such a row is refused: otherwise anybody could publish and close at once.
*Cost:* a few milliseconds for each connection, and more with thousands open. A client that closes before the bridge has accepted it is refused. Access lists, and groups that only a process has, are not seen.

**Test.** `LocalUsersTest`. The suite runs without a second user, so only the tester's script shows the refusal from end to end.

**Found by** the `access` tester, a model.
