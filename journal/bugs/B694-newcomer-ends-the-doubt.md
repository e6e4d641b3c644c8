# B694: a short list is called complete once a newcomer joins (open)

**How it showed.** In a simulation only. Ben is cut off at his first view, from the only member that knows an absent device. A new device joins him, and his list is then complete without the absent one.

**Cause.** By reading: G13's doubt is a count, and the newcomer's registration can reach it before a view has shown that it is new.

**Why it is open.** The doubt would have to say whom it counted. No fix was tried.

**Test.** `OutlastingTest.aNewcomerIsNotTakenForTheDeviceThatWasNeverNamed`, which is expected to fail.

**Found by** a tester of the fixes, a model, as a lead.
