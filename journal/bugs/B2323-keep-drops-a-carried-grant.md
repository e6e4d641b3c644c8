# B2323: `--keep` dropped a grant that `assign` had carried

**Found by** the model tester of the operator's tools, once.

**How it showed.** A device was kept at its deputy's end by a copy of its file `credential`, and lost a group.

**Cause.** A carried credential does not replace that file, and `keep` signed the file's grants.

**Fix.** It takes the latest credential that the authority has signed for that key, if that is later. What only the deputy has granted and carried is still unknown to it, and the command prints the groups.

**Test.** `CaTest.aKeptDeviceKeepsAGrantThatItsOwnFileLacks`.
