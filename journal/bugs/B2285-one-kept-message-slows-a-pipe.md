# B2285: one kept message makes `sub` fall behind

**Found by** the model tester of the commands and the bridge.

**Symptom.** A program that read its pipe every 0.4 s kept up with 400 plain lines a second. After one kept message it got one line for each read, and `sub` was put out as slow.

**Cause.** A portion's size counted all lines, and grew only with the kept ones that were read.

**Fix.** `Portions` rations only kept messages, and plain output goes along with them. With no kept message open, all that waits is written at once.

**Test.** `PipesIT.norAreThePlainOnesThatFollowAKeptOne`.
