# B2287: a PUBACK for a reading that is kept for nobody

**Found by** the model tester of the commands and the bridge.

**Symptom.** With `--keep`, an emptied node that was cut off acknowledged 20 readings, which never reached anybody.

**Cause.** A message is kept for the devices that its node knows of. The bridge took `saved` for success, even if that was nobody.

**Fix.** The bridge refuses to keep a publication while its node is alone, misses nobody, and `expects_others`: it was given a peer, or has met a member before, as a mark `has-met` beside its credentials shows. The client then sends again or is told. The cost is that such a node's own subscribers get no QoS 1 either until it has met a member.

**Options.** Refusing on every node that knows of nobody would stop a bridge that really is the only device. Delivering later would give any newcomer old messages on its own word. What remains is a device with no peer and no mark, which looks exactly like that only device.

**Test.** `BridgeServiceIT.aReadingThatWouldBeKeptForNobodyIsRefused`.
