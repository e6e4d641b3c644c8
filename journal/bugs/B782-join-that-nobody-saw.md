# B782: a join that no member saw never spreads

**Found by** the model that mended B781, by reading.

**How it showed.** In a simulation only. Dan joins out of range, and comes back without a client. Nobody names him as missing. If his disk had been emptied, his earlier leave also outranks that join.

**Cause.** Only a leave was sent outside the tree, and only a leave outbid what the disk had lost.

**Fix.** A join is owed in the same way until a member has it (G8). *Cost:* two lines in `register` at a first join. A backup from before that join was seen makes the device belong again when it is put back.

**Test.** `OutlastingTest.aJoinThatNoMemberSawOutlastsARestart`.
