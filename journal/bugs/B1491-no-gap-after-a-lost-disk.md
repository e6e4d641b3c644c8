# B1491: a returning client without a position gets no gap after an old, emptied or full disk

**Found by** a model, by reading.

**Symptom.** A client joined again with no position, on a node whose disk had lost its earlier join. It missed what had been sent meanwhile, and was not told.

**Cause.** `Returns` took a disk that shows no such client for proof that there had been none. An earlier fix was taken out, since it also gave a gap to a new program.

**Fix.** A needless gap harms far less than a missing one, and `"first":true` declines it. Such a join gets `rejoin` if the device was in any group before this run. A mark `has-joined` beside the credentials says so, and so does a used state with no marks at all. A restart alone does not, so a device's very first join brings none.

If the marks are lost too, the node asks its peers for how long they have known that it belongs (G18), and gives the gap when one answers. Comparing registrations would not do: an emptied disk at the same address signs the same bytes again. The cost is one small frame each way for each peer, only for such joins, and a new frame on the wire. A device that only ever visited and has lost both its state and its marks has no witness, and gets no gap.

**Test.** `GapsTest.aClientThatTheDiskHasLostIsToldIfTheDeviceHasJoinedBefore`, `orIfOnlyTheOtherMembersKnowThatItHas` and `SocketIT.aVisitorWithoutAPositionIsToldOfARestartThatHasEmptiedTheDisk`. The first replaces a test that no gap comes.
