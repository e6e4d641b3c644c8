# B2778: a send overtakes a fired will as the disk stalls

**Found by** a model tester of this round's fixes. [B2281](B2281-send-overtakes-a-fired-will.md) had left it.

**Cause.** Once the disk was found to hang, the release was given up and the sends behind it went out. The will went from memory at the next review, up to a second later.

**Fix.** The will is fired as its release is given up, before that leaves its lane.

**Test.** `RequestOrderTest.norIsItPassedWhenItsDiskIsFoundToHang`.
