# B249: a client that has failed over can be left retained as `offline`

**How it showed.** The root was 250 ms away, and stalled for 1.2 s. A bridge was stopped, and its gauge said `online` at another within 200 ms. The group delivered the will and then `online`, and the new bridge restored the will (4 runs of 5).

**Cause.** A value that has waited over a second gives way to one that was published later. `Reconciliation.giveWay` compares its exact stamp with the latest that the other's date can be, which is late by the trip between the bridges.

**Fix.** The envelope says what is a will, and a client's value gives way to one only if that is over a second later. A margin for all would only move the fault: a will that waited must give way to the `online` that followed it at once.
*Cost:* a `will` field in a retained will's envelope. A value that waited now stays though a will fell due on its topic at another bridge up to a second after it.

**Still open** if the will's date is late by over a second more than the failover took. That needs every recent stamp of its bridge to have come as slowly. No margin covers every trip, and a wider one leaves more dead clients as `online`.

**Test.** `ReconciliationTest.aClientThatFailsOverFasterThanItsWillTravelsDoesNotGiveWayToIt` and `butAValueThatWaitedGivesWayToAWillThatIsSurelyLater`. `norIfTheWillTravelsOverASecondLonger` is expected to fail. On real processes `online` now stays (four runs).

**Found by** review.
