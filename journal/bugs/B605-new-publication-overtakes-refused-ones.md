# B605: a restart of the node reordered QoS 2

**Found by** the `mqtt` tester, a model.

**How it showed.** A new publication overtook hundreds, at 12 of 12 kills.

**Cause.** The refusals of those hundreds waited behind three that were held for the node's return, and the bridge meanwhile took new ones.

**Fix.** In MQTT 3.1.1, once one publication has failed, the connection takes no later one at QoS 1 or 2.

**Test.** `MissedTest.nothingOvertakesAPublicationWhoseRefusalTheClientHasYetToLearnOf`.
