# B1231: no gap comes for a device that talks apart and then resigns

**Closed since.** With version 8 of the wire a leave names its last join that led to a view (V25). See [Every start may be a restore](../every-start-a-restore.md). The tests are `TalkApartTest.orOnceHeHasResigned` and `UnheardTest.aDeviceThatSpokeApartCannotResignUnnoticed`. The rest was written while it was open.

**Found by** a model that reread [what a record can ask](../what-a-record-can-ask.md).

**How it shows.** Bo leaves ana's view politely, sends while he is out of range, and resigns. His leave reaches her outside any view. She no longer misses him, and never gets a gap.

**Cause.** Only a join says where its device has been (V24). A leave says nothing of that.

**Why it is open.** No fix was built. A gap whenever an absent device resigns would come at every calm `harrow leave`. The leave cannot carry the device's last end, since earlier builds refuse a longer registration.
That leaves a second signed record, which must travel ahead of the leave and which earlier builds would not pass on. Or the device could visit each group that it has resigned from, and so be given a key and messages that its user has declined.

**Test.** `TalkApartTest.orOnceHeHasResigned`, which is expected to fail.
