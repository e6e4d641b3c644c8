# B52: a copied key confirms a leave, and one group delays others on a link

**How it showed.** A copy of a member's device key answers a leave in its name, and the original then seals under the leaver's key. By reading, one group can also keep 1.5 MiB queued on a link that others share.

**Cause.** `Departure` takes the word of whichever run of that device holds the link. A link has one queue for all its groups' messages.

**Fix.** A leaver takes the word only of the run that its view lists, and a member takes a `Gone` only for the run that sent it (R4).
*Cost:* if another member crashes and restarts during a leave, that leave ends unconfirmed after 5 s. A new run cannot show that the old one is dead.

The delay is open, and no fix was written. A lane sends its frames whole and in order, and a message waits for every control frame that was queued ahead of it, whatever its group (L1).
Each group would need lanes of its own, which changes the chunk, the receipts, and the hold for revocations (R1). A lower limit on frames would not do: an honest roster of 4,096 takes over 20 s on the thinnest uplink.

**Test.** `CopiedKeyTest`. A case of `ManyLeavesTest` expected a restarted node's word to confirm a leave, and now loses the leaver's word in a reset instead. `ThinLinkTest.aLongFrameOfAnotherGroupHoldsNoMessageUp` shows the delay, and is expected to fail.

**Found by** review.
