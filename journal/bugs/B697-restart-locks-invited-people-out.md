# B697: a restart of the page locked invited people out of a group

**How it showed.** The group was granted by a pattern. After the server's restart, Maria's line never went, though the device still belonged.

**Cause.** Only the operator could take the server back into a group that it did not offer.

**Fix.** Anybody whose invitation allows the group can, if the device belongs to it.

**Test.** `RestartsIT.anInvitedPersonGetsBackIntoAGroupThatOnlyAPatternGrants`.

**Found by** a tester of the fixes, a model.
