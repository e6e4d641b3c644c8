# B1261: a device under a lower generation gets no kept messages (open)

**Found by** a tester of the operator's tools, a model.

**How it shows.** A copy of the authority issues ben again, and later the original does. Or ben's earlier credentials are put back, as the node's warning of an unopened store advised. Ben is then in the view, but named as missing. It gets nothing that was kept while it was off, and no gap.

**Cause.** Members owe a name's messages to the highest generation that they have met, so that an earlier credential cannot stand in for the device. The original counts on from its own ledger, while a copy goes by its clock.

**Done.** The warning and the manual now say to issue the earlier key again, which gives it a higher generation.

**Why it is open.** No fix was built. Taking every reissue from the clock would mend the first case. That was tried for [B821](B821-replacement-born-revoked.md), and lets a backup with a slow clock revoke too little.

**Test.** None yet.
