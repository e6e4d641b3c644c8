# B601: a QoS 2 backlog was lost at a restart

**Found by** the `mqtt` tester, a model.

**How it showed.** `mosquitto_sub` lost over 200 of 300 messages when the bridge or its node was restarted.

**Cause.** The bridge let go of a message at its PUBREC, while that client delivers it only at the PUBREL.

**Fix.** A message of QoS 2 keeps its packet id and its stage until the PUBCOMP, in the saved session too, whose format is now 2. An older test expected no PUBREL, and now expects one and still no second PUBLISH.

**Test.** `MissedTest.aQos2MessageGetsItsPubrelThoughTheSessionIsCalledNew`; `AutosaveTest.aQos2MessageThatItHasReceivedIsReleasedAndNotSentAgain` and `aSessionOfTheFirstVersionOpens`.
