# B2328: a device that could not report was shown as current and well

**Found by** the model tester of the operator's tools.

**How it showed.** With a full disk, a device stayed `current` with no trouble for 18 minutes.

**Cause.** A report is a value, and so must be saved. The last one stood until it was overdue.

**Fix.** A report is current only while the incarnation that wrote it is in the view. A device whose put fails, or hangs for a minute, joins its fleet group afresh, which takes no disk. Sending the report as a plain message was the first idea, but a command could not know how long to wait for one.

**Cost.** Two changes of view at its site, once for each such failure.

**Test.** `ReportsTest.aReportThatCannotBeReplacedIsNoLongerThatOfTheRunInTheView`.
