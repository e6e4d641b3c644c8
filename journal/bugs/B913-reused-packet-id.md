# B913: a publication under a reused packet id was confirmed and dropped

**Found by** the tester of clients and connectors, a model.

**How it showed.** `mosquitto_pub -c -q 2` was ended before its PUBREL. Its next run exited with 0, and nobody got the message.

**Cause.** Any PUBLISH with an open id counted as a second copy. MQTT allows that, but the client had forgotten its session.

**Fix.** It is a second copy only if its topic and body are the same.

**Test.** `RestartsTest.anOpenPacketIdThatIsUsedForSomethingElseIsNoSecondCopy`.
