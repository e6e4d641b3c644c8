# B51: a listed member makes `stable` false

**How it showed.** In tests at 823493d, a false root listed everybody to one member and echoed its sends, which were `stable` though nobody else had them. A leaf did as much by acknowledging for a member that was cut off.

**Cause.** A member believes its neighbour's word for others, and nothing shows that a listed member has the key.

**Fix.** None yet. It needs evidence from end to end, since a parent cannot tell a true subtree from a false one.

**Test.** `OpenHolesTest.aFalseRootThatListsEverybodyCannotMakeStableFalse` and `aLeafThatAcknowledgesForAnotherCannotMakeStableFalse`, both expected to fail.

**Found by** review.
