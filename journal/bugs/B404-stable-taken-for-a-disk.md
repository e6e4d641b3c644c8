# B404: the only holder of a kept message said that it was not

**How it showed.** The other member delivered a message and did not write it, or wrote it and was revoked. The author never went back into the group, and the message reached nobody.

**Cause.** `stable` counted as another disk, though members write after they deliver. A receipt counted for good, whatever became of its device.

**Fix.** Only a receipt counts, and only while its credential stands and its device belongs. An author now polls its neighbours about every 3 s while it sends. One that leaves the group at once comes back for the receipt.

**Test.** `HoldersTest.aDiskThatIsRevokedOrHasLeftIsNoOtherHolder`, and `StoreFleetTest.aStableMessageThatNoOtherDiskTookBringsItsAuthorBack`.

**Found by.** The `kept` and `access` testers, both models.
