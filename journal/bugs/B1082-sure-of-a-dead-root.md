# B1082: a new root did not wait for members that were still sure of the old

**Found by** the survey of random networks, in seed 1244.

**How it showed.** A root crashed. Its heir found a far site, invited it, and made a view without it 30 ms before its attachment came.

**Cause.** The site had yet to notice the crash, and replied that it hung from the root. The heir took it to be in the tree, and went on doing so once it was the root itself.

**Fix.** Such a reply holds only for the root that it names. When the root changes, those members are probed anew, and waited for if they answer (T7). *Cost:* a probe and a greeting for each.

**What went wrong.** At first they were invited on the strength of their old answers. A root then waited over 2 s for a member that had since been cut off, and `hunt-21` failed 13 draws of 100, against 1. It now fails none of 200.

**Test.** `NobodyLeftOutTest.aNewRootWaitsForOneThatWasSureOfTheOld`.
