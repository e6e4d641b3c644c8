# B1450: a lone damaged message is no longer restored

**Found by** a model that read the tests which the fix of [B967](B967-damaged-signature-of-a-run.md) had changed.

**How it shows.** The only holder of 200 fetched messages has one damaged record. With parity it passed on all 200, unless that one was the first of its run. With digests alone it passed on 199.

**Cause.** [Digests took the place of parity](../damage-costs-one-record.md). They prove the sound messages, but cannot restore the damaged one. So two damaged records cost less than they had, and one cost more.

**Fix.** The digests stay, and `Parity` keeps beside them the exclusive or of each 64 numbers' records, with each one's length, checksum and expiry. That takes some 16 bytes a message, and one record of under 8 KiB a block.

| option | verdict |
| --- | --- |
| Restore a message only as the prover of the one before, as format 3 did | It loses the first of each run, and the holder has the message back only once a neighbour has taken it. |
| Restore it as a new arrival, as if it were fetched again | Readers would get it out of its author's order for no reason. It is used only for one that had no arrival yet. |
| Update the sum with each message, and never read the block | A message that is lost for good could not be taken out, and would outlast its expiry in the sum. |
| Cover messages that came live too | Every commit on the live path would read and write more, and format 3 did not cover them. Not built. |
| **Sum whole records, and put the damaged one back in its place** | Chosen. Readers notice nothing, and a reply restores it in passing. |

A block is read once in each commit that changes it, as in format 3. The first version missed that `AuthorOrder` rewrites an overdue record, which spoiled its block's sum. The checksum refused the result, and a test showed the loss.

**Tests.** `ProofsTest` and `KeptDiskTest.aDamagedMessageTakesNoOthersWithIt`.
