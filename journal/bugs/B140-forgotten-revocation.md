# B140: a node that restarts with an empty disk shares a key with a revoked device that it meets first

**How it showed.** A node that knew of a revocation was restarted with an empty state directory, and its only honest `--peer` was killed. It had a view with the revoked device for 0.13 s. Cut off with that device for 3 s, it sent it a message.

**Cause.** The state directory had the node's only copy of the statement. And a node that knew nothing took part with whoever answered first.

**Fix.** Two things narrow it. The node keeps a second copy of its revocations beside its credentials, or in systemd's cache directory, and loads both. So an emptied or old state directory loses none, whatever the network does.
And a node that has just started takes part in no roll call with others until the peers that it was given have told it theirs (R6), so a revoked device gains nothing by being the nearest.
The cost: one more file, and a start that joins up to two seconds later if a given peer is off.

At first only a node that remembered no peer waited, so one that was merely switched off during the revocation still sent to the device. So did one whose knowing peer, 600 ms away, answered from a second address: the handshake outlasted the wait.
Now every start waits, and for up to 4.9 s if the peer has sent a cookie or answered from elsewhere. The cost: restarts wait too, a joiner that waits so long may first make a view of one, and whoever sees the dial can forge such an answer and cause that wait.
Peers that are only remembered were not waited for, until [B500](B500-restarted-node-trusts-first.md). No peer is waited for beyond these times when its packets are lost.

**What no design can do.** Take a node whose disk is as it was on the day of its enrolment, and a device that is its only contact. In one world the authority has revoked that device, and in another it has not.
The authority is offline, no clock is trusted, and the device acts the same in both. So the node's disk and every packet that it gets are the same in both, and it must do the same in both.
In the second, promise 6 wants a key within 10 s. So in the first it shares one, until any node that knows reaches it. A longer wait only moves that moment, and credentials that expire would need a clock, and would lock out a team that is cut off.
A node that never heard, on the other side of a split, is in the same place. What remains is a node that has lost both copies, or could write only one, and whose given peers are all cut off for a second, or do not know. The same goes for one that was off when the word went round.

A node with company once did not ask about a far device if a far given peer had spoken. [That exception is gone](../asking-before-trusting.md): see `AskBeforeTrustTest.soDoTwoSidesThatEachSpanSites`.

A peer that is only stalled now has [one deadline](../one-deadline-for-silent-peers.md), whoever the device is.

The wait first held up the whole group, which is [B171](B171-a-waiting-node-holds-its-group.md).

**Test.** `RevocationIT.itOutlastsAnEmptiedStateDirectory`, `StateDirectoryTest`, and `ForgottenRevocationTest`, whose `itSharesNoKeyWithIt` is the first world, and is expected to fail. On real processes, the promise check's episode with the 3 s cut now holds.
The package's unit was not run under systemd.

**Found by** the promise check.
