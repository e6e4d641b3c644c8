# B904: QoS 2 overtook QoS 1 at a crash of the node

**Found by** the tester of clients and connectors, a model.

**How it showed.** Subscribers got "cancel" and then "go".

**Cause.** The later publication was kept for the node's return, and the earlier one was failed.

**Fix.** Whatever a publication that stays must follow stays too. A client that is dropped meanwhile may send the one of QoS 1 again, as MQTT allows.

**Test.** `RestartsTest.qos2DoesNotOvertakeItsClientsEarlierPublication`.
