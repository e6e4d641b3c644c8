# B52: a copied key confirms a leave, and one group delays others on a link

**How it showed.** A copy of a member's device key answers a leave in its name, and the original then seals under the leaver's key. By reading, one group can also keep 1.5 MiB queued on a link that others share.

**Cause.** `Departure` takes the word of whichever run of that device holds the link. A link has one queue for all its groups' messages.

**Fix.** A leaver takes the word only of the run that its view lists, and a member takes a `Gone` only for the run that sent it (R4).
*Cost:* if another member crashes and restarts during a leave, that leave ends unconfirmed after 5 s. A new run cannot show that the old one is dead.

A group's long control frames, and its tails beyond a burst, now wait in a siding with all that the group says after them, and share the link with the others' messages a packet each (L17). A frame of 1 MB on 64 kbit/s kept another group from any outcome or view; it now has a new view within 5 s.
A courier queued whatever its parent gave it, up to 512 KiB. It now stops at 20 KiB and a second's worth, and the parent sends the rest itself.
*Cost:* a change of protocol, for a long frame travels in slices. Where a node is in several groups, a roster of over 8 kB shares a far link with messages and starts slowly: by reckoning, two more round trips for 4,096 members.

The peer put one long frame together at a time, so another group's roster waited minutes for a hostile one. A buffer for each group would let a peer make a node hold a megabyte for each. So frames now nest: one may interrupt another if it is shorter than what is left, which keeps the old bound on memory.
*Cost:* three marks of two bytes. Towards an earlier build, frames still go one at a time.

**Still open.** A group can take half of a shared link, and near links have no siding.

**Test.** `CopiedKeyTest`. A case of `ManyLeavesTest` expected a restarted node's word to confirm a leave, and now loses the leaver's word in a reset instead. `ThinLinkTest.aLongFrameOfAnotherGroupHoldsNoMessageUp` and `LongFrameTest`, and `NestedFramesTest`. `ThinLinkTest.norDoesItSlowALongMessage` is expected to fail.

**Found by** review.
