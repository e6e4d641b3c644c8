# B873: a slow site that restarted was away for 45 s

**Found by** a model, reading the record of the run on many machines.

**How it showed.** Four nodes on one slow core took most of 45 s to listen. A restart has 10 s.

**Cause.** [The drill](../warm-start.md) and the wait for its compiling came before the node listened, however long they took.

**Fix.** Both stop after 4 s, [unless the node has never run](B1080-first-starts-left-cold.md). Four nodes on one busy core then had their view in 7.8 s, against 13.4, in one run each. *Cost:* on such machines a node joins with colder code, and slows its groups for its first seconds, as it did before the drill came first. The run on many machines has not been repeated, and the simulator still charges a start for the whole drill.

**Test.** `WarmUpTest.aRestartLeavesOverHalfOfItsTenSecondsForTheHeal` and `DrillTest.itGoesNoFurtherOnceItsTimeIsUp`.
