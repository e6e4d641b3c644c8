# B52: a copied key confirms a leave, and one group delays others on a link

**How it showed.** A copy of a member's device key answers a leave in its name, and the original then seals under the leaver's key. By reading, one group can also keep 1.5 MiB queued on a link that others share.

**Cause.** `Departure` takes the word of whichever run of that device holds the link. A link has one queue for all its groups' messages.

**Fix.** None yet. Take the word only from the run that the view lists. Share a link's queue among its groups.

**Test.** `OpenHolesTest.aCopiedKeyCannotConfirmALeaveForTheOriginal`, expected to fail. No test shows the delay.

**Found by** review.
