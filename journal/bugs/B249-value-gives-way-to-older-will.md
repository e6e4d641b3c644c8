# B249: a client that has failed over can be left retained as `offline`

**How it showed.** The root was 250 ms away, and stalled for 1.2 s. A bridge was stopped, and its gauge said `online` at another within 200 ms. The group delivered the will and then `online`, and the new bridge restored the will (4 runs of 5).

**Cause.** A value that has waited over a second gives way to one that was published later. `Reconciliation.giveWay` compares its exact stamp with the latest that the other's date can be, which is late by the trip between the bridges.

**Fix.** The value of a client that is still connected gives way to what may be its own will only if that is over a second later. That is any will that a stop set off, which its envelope says, or a value just like the will that the client has here.
A margin for all would only move the fault: a will that waited must give way to the `online` that followed it at once. A first fix allowed it against every will, and left a client as `online` that had disconnected, moved to another bridge and died there within the second.
*Cost:* `stop_will` in the envelope. A connected client's value that waited now stays though such a will followed it within a second.

**Still open** if the will's date is late by over a second more than the failover took. That needs every recent stamp of its bridge to have come as slowly. No margin covers every trip, and a wider one leaves more dead clients as `online`.

**Test.** `ReconciliationTest.aClientThatFailsOverFasterThanItsWillTravelsDoesNotGiveWayToIt` and `butAValueThatWaitedGivesWayToAWillThatIsSurelyLater`, with the three after it. `norIfTheWillTravelsOverASecondLonger` is expected to fail. On real processes `online` now stays (one run, and four of the first fix), and the dead client is `offline` (one run).

**Found by** a tester.
