# B2287: a PUBACK for a reading that is kept for nobody

**Found by** the model tester of the commands and the bridge.

**Symptom.** With `--keep`, an emptied node that was cut off acknowledged 20 readings, which never reached anybody.

**Cause.** A message is kept for the devices that its node knows of. The bridge took `saved` for success, even if that was nobody.

**Fix.** The bridge refuses to keep a publication while its node is alone, misses nobody, and `expects_others`: it was given a peer, or has met a member before, as a mark `has-met` beside its credentials shows. The client then sends again or is told. The cost is that such a node's own subscribers get no QoS 1 either until it has met a member.

**Options.** Refusing on every node that knows of nobody would stop a bridge that really is the only device. Delivering later would give any newcomer old messages on its own word. What remains is a device with no peer and no mark, which looks exactly like that only device.

**Why nothing can mend that.** Ana has a credential, no `--peer` and no mark, and hears no datagram. Her bridge is given a reading. Take three worlds.

1. She is the only device, and will stay so. Her bridge must confirm, or QoS 1 never works for her own subscribers.
2. Ben belongs, and is cut off. A PUBACK promises that the reading reaches him.
3. Ben joins an hour later, and says that he belonged already. A newcomer must get nothing earlier.

Until the heal she has the same files and the same input in all three: a credential names no other device, and an authority does not know who has joined. So she confirms in 2 and 3 as in 1. After the heal, Ben can say and sign in 3 all that he does in 2, since only he witnessed his join, and he sets his own clocks. So she gives him the reading in both or in neither. One of the three promises must go. Harrow keeps 1 and 3, and tells Ben of a gap. A `--peer` tells 2 from 1, which is why it mends the case.

**Test.** `BridgeServiceIT.aReadingThatWouldBeKeptForNobodyIsRefused`, and `whatALoneNewDeviceConfirmsIsAGapToThoseItHadNotMet`.
