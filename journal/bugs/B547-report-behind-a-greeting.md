# B547: a view stalled after a merge

**Found by** the lab's trials, in the first form of R7.

**How it showed.** After a heal, sends waited until the root ended the view as a `stall`, 15 s or more later. The hunt failed 12 of 1,500 runs, against 2 of 6,019.

**Cause,** from reading. All of a device's tree frames waited behind its held greeting, though it might be in the tree by then. Its other frames did not wait, and so overtook its report.

**Fix.** Only a held attachment holds back what follows it.

**Test.** The trials `hunt`, `hunt-11239`, `hunt-503455` and `fade-then-scatter`, whose failing draws pass with it.
