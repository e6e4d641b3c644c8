# Damage costs only the damaged record

Two kinds of sound data rested on other bytes: later saves on earlier frames of the log ([B962](bugs/B962-damaged-log.md)), and fetched messages on the records of those after them ([B967](bugs/B967-damaged-signature-of-a-run.md)). Both fixes were to cost something for each commit, and little for each message.

## The log

| option | verdict |
| --- | --- |
| SQLite's rollback journal | Three or four syncs a commit. A node that was killed in mid-commit cannot be read on a read-only disk, and a journal beside a restored backup needs marks of its own. Not built. |
| Confirm at the log's sync, and copy afterwards | Damage to the last commit still looks like a torn write. Not built. |
| **A checkpoint before each commit is confirmed** | Chosen. It takes three syncs: the log's header, the log and the file. Earlier stores need no step. |

The mark that ties a log to its file now changes with each commit, so any older copy is noticed, and the log's size no longer needs watching.
Damage to the log of a node that died in the middle of a checkpoint leaves the file with part of that commit, which no journal prevents. The check of the indexes at the start looks for that.

`lab/scripts/store-costs ./harrow kept` ran on this commit and its parent in turn, with three nodes and the client on two cores of a busy machine, and ext4 on a virtual disk.

| | before | after |
| --- | --- | --- |
| one kept send, until it is `stable`, in ms | 9.1, 10.1, 7.0 | 10.4, 9.8, 12.4 |
| kept sends a second | 2,239, 2,252, 2,490 | 2,353, 2,635, 2,356 |
| a file of 100 MiB, until it is on all disks, in s | 28, 24, 21 | 27, 29, 30 |

The rate is the same within the noise, and the processors bound it here. The other two are about a fifth worse at the median. On a card whose syncs are slow, a lone save should take up to three times as long; that was not measured.

## Fetched messages

| option | verdict |
| --- | --- |
| A signature with each | 64 bytes for each on the thinnest links, where a short message now costs under 16 besides its payload. It would also forbid an author to sign once for a batch. |
| The whole proof in each row | It grows with the square of a run, and short runs cost signatures again. |
| More parity | It only moves the number of damaged records. |
| **Digests in the chain** | Chosen. A message's hash covers its link and a digest of the rest, so 16 bytes stand in for a message that is lost. |

The digests and the signature of each 64 numbers are in one note, which is written twice, as a feed's header is. That is some 36 bytes on the disk for each fetched message, and two writes for each block in a commit. They cross the wire only in the place of a lost message.
Any number of damaged messages cost only themselves. Losing both copies of the note and a message of that block strands the earlier ones of its run.

**What was given up.** Parity made one damaged message in 64 whole again at its only holder. Without it that one was lost, so [parity has come back](bugs/B1450-a-damaged-message-is-not-restored.md) beside the digests.
Messages that were signed before format 4 have no digest. A holder that has their signatures sends each. Those that an earlier version fetched keep their parity, and so its limit, until they expire.
