# B1122: MQTT subscribers got a clearing as the value

**Found by** a tester of the clients, a model.

**How it showed.** Clearing the key `ford`, with its last text, reached subscribers of the group as "OPEN".

**Cause.** A value whose key is no topic was passed on as a plain message, cleared or not.

**Fix.** A clearing has no body, as on a topic.

**Test.** `RetainedTest.theClearingOfAnotherProgramsValueIsNotPassedOnAsThatValue`.
