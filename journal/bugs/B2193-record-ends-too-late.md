# B2193: a record's end claimed more than it held

**Found by** the model tester of TAK and the archive.

**How it showed.** A slow recorder that was stopped lacked about 600 of 1,250 messages from before its `end`.

**Cause.** As in B2140, but at the end: it was dated by the last line's writing.

**Fix.** It is dated by the last question that the node has answered. So that this is recent, the recorder asks each second while it has news, and once more as it stops.

**Test.** `RecordTest.aRecordThatIsBehindEndsWhenItLastHadAll`.
