# B789: a device that has left goes back by itself, and stores later values

**Found by** the `access` tester, a model.

**How it showed.** Ben was the only holder of a kept report, and ran `harrow leave`. His node went back into the group without a client, and its disk took a value that was put afterwards.

**Cause.** The visit that hands a message over (H5) was like any other.

**Decision.** The visit is right, since a confirmed message would otherwise be lost. It is no secret either: the view lists the device as passing, and any granted device could join. It is given no kept message, and plain ones go to no client and no disk.
The values were a bug. Whoever leaves a group expects the device to collect nothing more from it.

**Fix.** While nothing else keeps such a node in the group, it neither fetches nor stores values, and its neighbours exchange around it.

**Test.** `CarrierTest`.
