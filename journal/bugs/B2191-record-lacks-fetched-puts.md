# B2191: a record lacked the puts that came by the exchange

**Found by** the model tester of TAK and the archive.

**How it showed.** A node got five puts of another site without their live messages, and its record had none.

**Cause.** The recorder listened for live values, and did not watch the store.

**Fix.** It watches, and writes each value whose stamp is above the last that it has of that key and author. The export knows a put by its stamp and content, so it is one entry however it reached each recorder. A watch that fails is a gap.

A second model tester found that this recorded an expired value as its author's clearing. A node tells the two alike, so the entry now says that it may be either, unless a recorder had the clearing live.

**Test.** `RecordTest.aPutIsOneEntryHoweverAndHoweverOftenItCame`.
