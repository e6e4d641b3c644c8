# B669. Two failing disks hold up a third member

- **Found by** [the store's hunt](../store-hunt.md), seeds 31 and 209.
- **How it showed.** While two members' disks were full, slow or failing their syncs, a member with a sound disk got no `caught_up`, or no gap for an expired message, within seven minutes.
- **Cause.** Both wait for an echo that names every member. By reading, that does not get round two failing members. This is not confirmed.
- **Open.**
- **Test.** `HuntTest.twoFailingDisksHoldUpNoOtherMember`, expected to fail.
