# B49: a device that never finishes joining ends views

**How it showed.** A granted device that begins to join and never answers ended everyone's view, and held the group up until it was revoked. So did an honest joiner that kept dying: 21 nodes on the simulator made 17 views in 80 s.

**Cause.** A join ends the view before the joiner has shown that it will answer, and nothing remembered that it had failed. [The ways that we know](../unlisted-devices.md) are older than this entry.

**Fix.** Members and the root back off from a newcomer that keeps failing (V19). A joiner that dies within 2.5 s now ends one view, and that scenario has 6 or 7. A device that spoils every attempt no longer keeps honest joiners out.
*Cost:* after a merge that a fault has broken off, the next join or heal takes 2.5 s longer. A newcomer that has kept three attempts waiting waits 4 s, and then longer.

**Still open:** the first attempts end the view, a false root can put off a change of view for 10 to 20 s, and a hostile device can go from member to member. Having the joiner's answer in hand first was designed, and not built: one that dies just after it would then be listed, and cost two views in place of one.

A tester then found heals of 14 to 22 s between two honest nodes whose link had broken off five merges: the parent's wait, the root's and the child's lease added up. A link's reset now clears the parent's count and the lease, unless a member is unaccounted for (`FlappingMergeTest`).
The price, which another tester measured: a joiner that lasts 5 s each time ended 12 views in 12 tries, where it had ended 6. One that outranks the root makes the call itself, and was never slowed. Both are open; a longer wait would make the joiner late once it does stay.

**Test.** `DyingJoinerTest` and `UnlistedTest`, three of whose cases had asserted that the trouble goes on. `UnlistedTest.aFalseRootDoesNotPutOffALeave`, `OpenHolesTest.aDeviceThatNeverFinishesJoiningEndsNoView` and `scenarios/known-failures/joiner-never-finishes.toml` are still expected to fail.

**Found by** review.

**A merge that brings nobody in is now called off** (V23). The members carry on during such a call anyway, so only its useless install ended their view. An honest joiner that dies before its answer now ends none: `DyingJoinerTest` had allowed one.
The Spin model of early calls does not have this step. See also [B844](B844-restarted-root-taken-for-the-rest.md).
What is left is a joiner that outranks the root and so calls itself, a view without slack, and a hostile device that says it is frozen out. To carry on through that last call too was considered. The root cannot see from the answers whether one of its own members is frozen, and would call off the view that it needs.
