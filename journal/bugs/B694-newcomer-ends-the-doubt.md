# B694: a short list is called complete once a newcomer joins

**How it showed.** In a simulation only. Ben is cut off at his first view, from the only member that knows an absent device. A new device joins him, and his list is then complete without the absent one.

**Cause.** By reading: G13's doubt is a count, and the newcomer's registration can reach it before a view has shown that it is new.

**Fix.** The doubt is now a census (G13): hashes of the names, XORed into one cell for every 16. A register that has all the names can make each cell from its own, and no newcomer helps with that.
A list of four bytes for each absent device would be simpler, but takes 1.2 kB on each edge when a group of 300 starts, where this takes 160 bytes. If a node knows four times as many names as were counted, revoked ones included, the census proves nothing.

**Test.** `OutlastingTest.aNewcomerIsNotTakenForTheDeviceThatWasNeverNamed`, and `CensusTest`.

**Found by** a tester of the fixes, a model, as a lead.
