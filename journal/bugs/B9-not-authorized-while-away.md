# B9: while its node was away the bridge said "not authorized", and subscribers stayed deaf

**How it showed.** The node was down for 2 s. `mosquitto_sub` came back, was denied, and exited 0. A SUBSCRIBE that waited for one group was
granted another that had been lost meanwhile.

**Cause.** Every failed join became 0x87, and the loss of a group looked only at subscriptions that stood already.

**Fix.** A SUBSCRIBE that meets an absent node closes the connection, and a publication gets 0x80. Waiting subscriptions count when a group
is lost. No DISCONNECT is sent for either, since `mosquitto_sub -V 5` did not come back after one. So an MQTT 5 client is no longer told
this reason; the log has it.

**Test.** `WireTest.nobodyIsCalledUnauthorizedWhileTheNodeIsAway` and the test after it;
`MosquittoIT.aSubscriberAndItsRetainedValuesComeThroughARestartOfTheNode`, in both versions. In the first case both subscribers now get 10
of 10, and in the second the connection is closed.

**Found by.** Review.
