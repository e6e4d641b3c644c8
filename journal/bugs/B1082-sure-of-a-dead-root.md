# B1082: a new root did not wait for members that were still sure of the old

**Found by** the survey of random networks, in seed 1244.

**How it showed.** A root crashed. Its heir found a far site, invited it, and made a view without it 30 ms before its attachment came.

**Cause.** The site had yet to notice the crash, and replied that it hung from the root. The heir took it to be in the tree, and went on doing so once it was the root itself.

**Fix.** Such a reply holds only for the root that it names. When the root changes, those members are invited anew and waited for (T7). *Cost:* a greeting for each.

**Test.** `NobodyLeftOutTest.aNewRootWaitsForOneThatWasSureOfTheOld`.
