# B1116: a page that started beside a stopping node stayed out of its group

**Found by** a tester of the clients, a model.

**How it showed.** The group stayed closed after the node was back.

**Cause.** The page took every refusal for final. The bridge had its own list of passing ones.

**Fix.** The library has the one list, and both use it.

**Test.** `ReadingIT.aJoinThatAStoppingNodeRefusedIsMadeAgain`.
