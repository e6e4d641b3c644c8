# B2334: a start undid a leave from a group that the settings name

**Found by** the model tester of the operator's tools.

**How it showed.** The node joined again if the disk had been full when the group was named, or if its state was restored after the members had noted the leave. An old instruction did the same when a device got its coordinators back.

**Cause.** The file `groups` was tried once. The leave itself had no second copy, so the start's join counted as the later word. And an instruction lapsed only after the groups had been chosen.

**Fix.** `groups` is written until it is saved, and synced. It notes each such leave, with a serial, and has a second copy `groups-left` beside the credentials. A start makes a leave again if that copy is the later. [B2330](B2330-named-group-not-stayed-in.md) mended the order.

**Cost.** To empty the state directory no longer ends such a leave. A client's join does.

**Test.** `NamedGroupsTest`.
