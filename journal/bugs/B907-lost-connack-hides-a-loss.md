# B907: a lost CONNACK hid a loss

**Found by** the tester of clients and connectors, a model.

**How it showed.** A session had missed an alarm. Its first connection failed before the CONNACK was read, and the next had Session Present 1.

**Cause.** Writing the CONNACK counted as telling.

**Fix.** It counts once the client has sent another packet.

**Test.** `RestartsTest.aSessionIsCalledNewUntilItsClientHasShownThatItKnows`.
