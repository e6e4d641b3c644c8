# B249: a client that has failed over can be left retained as `offline`

**How it showed.** The root was 250 ms away, and stalled for 1.2 s. A bridge was stopped, and its gauge said `online` at another within 200 ms. The group delivered the will and then `online`, and the new bridge restored the will (4 runs of 5).

**Cause.** A value that has waited over a second gives way to one that was published later. `Reconciliation.giveWay` compares its exact stamp with the latest that the other's date can be, which is late by the trip between the bridges.

**Fix.** None; it is open, and nothing was tried. By reading, a margin of a second would only move the fault: a will that waited would no longer give way to the `online` that followed it within that second.
A margin against wills alone needs the envelope to say what is a will.

**Test.** `ReconciliationTest.aClientThatFailsOverFasterThanItsWillTravelsDoesNotGiveWayToIt`, expected to fail.

**Found by** review.
