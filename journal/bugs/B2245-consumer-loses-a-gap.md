# B2245: a consumer lost a gap by acknowledging a later message, or a later gap

**Found by** the model tester of the record.

**How it showed.** While a job was off, ana's message expired, ben sent a lasting one, and cho's expired. The job acknowledged ben's and stopped. No later run heard of ana's.

**Cause.** A page's losses were one gap, at the place of the last, so the consumer's floor rose over the earlier ones. And a gap was acknowledged by its place, which covered all gaps before it, of any reason. Only the connection that had been told guarded against that.

**Fix.** A gap stands at its first loss. Its cursor names just what it stands for: for each feed, the numbers that had expired, or the arrival of another gap. An acknowledgement settles that and no more, on any connection (`OwedGaps`).
The name is a hash, so after a restart the gap is found again. If more of those feeds' messages have expired by then, it comes once more.

| option | why not |
| --- | --- |
| A row on the disk for each gap | Expiries of interleaved authors would take a row each, and rows that are joined to bound them no longer say which numbers an acknowledgement covers. |
| A range of arrivals in the cursor | A feed knows only its last lost arrival, so a message that expires after the telling would be covered too. |

*Cost:* a gap's cursor is 18 characters longer, and each feed with an acknowledged gap has one more note.

**Test.** `ConsumerGapsTest`.
