# B206: a root's leave was confirmed while its own next view was in use

**How it showed.** In a test, a root decided a view and left while it was still fetching the last messages of the old one. Its leave was confirmed, and a member that had installed the new view, and was cut off, then sealed a message in it.

**Cause.** [B138](B138-rivals-view.md)'s fix has a leaver ask everybody if it has answered a roll call since its last install. A root does not answer, but the view that it decides lists it just the same.

**Fix.** Deciding counts as answering (V11).
*Cost:* as B138's, for such a root.

**Test.** `ConfirmedLeaveTest.norIfThatViewIsTheLeaversOwn`.

**Found by** a tester, by reading.
