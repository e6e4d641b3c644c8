# B31: a client's field names filled the node's heap, and its probes had no bound

**How it showed.** About 660 requests, each with another unknown name of 45 kB, ended the node. A probe of each address of a /16 held it up
for 47 s.

**Cause.** Jackson keeps the names that it has met, and the engine dialled every probed address four times a second.

**Fix.** A name is at most 256 bytes, and at most 256 addresses are probed at once. Anything more gets an error, which `netcheck` passes on.

**Test.** `ScarcityIT.theNamesOfAClientsFieldsDoNotFillTheNodesHeap` and
`SwitchboardTest.probesBeyondTheBoundAreRefusedUntilTheEarlierOnesEnd`. In both first cases the node now goes on answering, and in the
second it keeps its view.

**Found by.** Review.
