# B1055: a key waited for other groups' signature checks

**Found by** a draw of `OverloadTest.aCrashCostsEachGroupOneView`.

**How it showed.** Six signed groups had more messages than their members could check. One had no key 8 s after a crash.

**Cause.** A member must deliver up to the cut before it installs. Groups took equal turns at the checks, so that flush went at a sixth of the node's pace.

**Fix.** While checks run short, the groups that wait for a key go first in every other poll (O11). Not in every poll, or one group that kept changing its view would stop the rest.
*Cost:* the others have half their pace meanwhile.

**Test.** `OverloadTest.oneGroupsKeyDoesNotWaitForTheOthersMessages`.
