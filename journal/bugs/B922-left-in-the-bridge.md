# B922: what is left in the bridge (open)

**Found by** a tester of the fixes, a model. No fix has been tried.

- **An emptied disk is taken for a leave,** since [B900](B900-stopped-bridge-undoes-a-leave.md). The bridge does not join, so an absent session misses plain messages, and is told so. The fix stays, since undoing a leave was worse. The node would have to say "left" apart from "does not know".
- **A copy of QoS 1 can follow a later publication of QoS 2.** The client is dropped at a crash of the node and sends both again, and only the second is known as a copy.
- **A bridge with `--local` and no `--socket` that starts before its node** guesses the socket, and may so open another folder of sessions.
- **A full session hears no plain message while the disk hangs,** since those wait behind kept ones ([B906](B906-plain-overtakes-postponed.md)). That is the price of their order.

**Tests,** expected to fail, for the first two: `AutosaveTest.aGroupIsJoinedOnceItsNodeHasLearnedAgainThatItBelongs`, `RestartsTest.norDoesThatComeAgainAfterIt`.
