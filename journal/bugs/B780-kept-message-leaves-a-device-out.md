# B780: a kept message leaves out a device that first joined on the other side

**Found by** the `access` tester, a model.

**How it showed.** Dan joined while cho was cut off. Cho kept a report, and `pub` exited with 0. After the heal dan got neither the report nor a gap.

**Cause.** A feed's recipients were those whom its author knew, for good.

**Fix.** A recipient that knew dan before the send says so, and the author adds him (H11). Where that cannot be shown, dan gets the gap `may_have_belonged`. [The design](../left-out-devices.md) has the options.
`pub --keep` exits with 0 again when it is out of range. The status 3 of B479 had broken scripts whose node knew everybody, and did not come on one side of a split.

*Cost:* a line in `register` for each device of each group, about 6 bytes for each feed in a reply, and 25 for each feed that does not list the asker. A newcomer now also learns the number and age of a feed's last message.

**Test.** `LeftOutTest`, and `KeptCommandsIT.ordersReachAConvoyAfterPubHasEndedAndItsNodeWasKilled` for the status.
