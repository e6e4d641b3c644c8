# B2461: a damaged bit in a row was copied into its indexes

**Found by** the model tester of the core.

**How it showed.** One bit in the `kind` of a value hid it for good, and one in `unread` hid a message from consumers. The log said that an index had been mended.

**Cause.** A row counted as sound if its seal opened, but the seal covers only some columns. `REINDEX` then overwrote the only good copy of the others.

**Fix.** `RowRepair` first settles each row that differs from an index. One that does not open takes its entries' columns. One that opens has its columns worked out from what is sealed, for a message by `DoubtedRows`. No seal holds an arrival, so the row and its two indexes vote. The other option was to drop every disputed row and fetch it again. That would have let a bit in an index destroy the last copy of a sound message.

**Test.** `IndexDamageTest.aDamagedColumnIsPutRight`.
