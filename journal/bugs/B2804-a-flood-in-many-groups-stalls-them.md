# B2804: a flood in many groups ended calm views

**Found by** the model tester of the core.

**How it showed.** Six nodes offered three times what their link carried to 200 groups. Dozens of views ended as stalled.

**Cause.** A sequencer that waited for a full link did not say that it was slow, unless entries were moving. A group that drew no turn for 15 s passed for stuck.

**Fix.** It says so (O16). The cost is a report at each end of such a spell.

**Test.** `FloodInManyGroupsTest.noViewEnds`.
