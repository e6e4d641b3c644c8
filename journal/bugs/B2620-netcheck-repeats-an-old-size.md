# B2620: `netcheck` repeats the size of a path that has shrunk

**Found by** `NarrowPathIT`, on the native program.

**Symptom.** A path went from an MTU of 1,500 to 1,280, and `netcheck` then said that packets of 1,452 bytes get through. It did so in one run of four on crowded cores, and in the one run in which a second check followed the first at once.

**Cause.** The node told checks apart by time alone: a request within a second of the last belonged to the same check, and shared its measurement. The native program sends 84 messages and starts the next check within that second. Traffic shrinks a link's size only if that link carries it, and a group's tree need not use the link that is checked.
The fix of B1780 had only shortened that time from 4 s, and its test slept for 2 s.

**Fix.** A check belongs to its client. Each client's first request, and any after a pause of its own, has the link forget its size, so no check is told what was found before it began. If the address leads to a link only once it has answered, that link forgets then.
Since a later check now starts the search again under an earlier one, `netcheck` keeps the largest size that it has seen on the same way. The cost is up to six padded packets for each check that overlaps another.

**Rejected.** Confirming the size throughout a check needs no client's identity, but takes several times the padded packets, which a thin or metered uplink cannot spare.

**Test.** `NetcheckTest.aCheckThatFollowsAnotherAtOnceMeasuresThePathAgain`, `FindingsTest.aSizeStandsWhileAnotherCheckMeasuresThePathAgain`, and `NarrowPathIT.netcheckDoesNotRepeatTheSizeOfAPathThatHasSinceShrunk` with no pause.
