# B2289: a closed standard descriptor becomes another file

**Found by** the model tester of the node under stress.

**Symptom.** `sub --resume FILE >&-` printed into FILE and moved its place on. `pub --keep 1h <&-` kept 9,000 messages of `/dev/random`.

**Cause.** The next file that a process opens takes the lowest free descriptor, and a JVM opens one before `main`.

**Fix.** The launcher opens `/dev/null` in each closed place: input for writing and output for reading, so that using them fails as it would have. It starts no process for that.

**Test.** `PipesIT.aClosedOutputIsNoPlaceToPrint` and `norIsAClosedInputAnythingToSend`.
