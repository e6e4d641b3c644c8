# Kept messages say what is known

Kept messages presented guesses as facts. A gap said "expired" of whatever was lacking, a skip said nothing, clocks decided which of two keyed messages was later, and a copy that had been switched off for a day passed as fresh.

## Gaps

| option | verdict |
| --- | --- |
| Wait for a holder's word before any gap | If the holders are lost, a reader never hears of a message that its node knows it lacks. |
| Infer an unknown predecessor from the times | Not built. A newcomer's unlisted feeds would explain any skip away. |
| **A reason for each gap, and a message names a predecessor in another feed** | Chosen. It costs about 11 bytes when an author changes feeds. |
| A new type in the library for the new reasons | It would break every exhaustive switch, and a program with a default would drop the gaps. `Expired` got a reason instead. |

A wrong guess was that the word of an expiry always arrives. Two nodes that agree on the highest expired number had equal fingerprints, so a lower one that expired later was never passed on. The old guess had hidden that. A node that awaits such a word now differs from its neighbours on purpose.

## Keyed messages

| option | verdict |
| --- | --- |
| Move messages with the clock, and sign again what still loses | Deleted. It had a rule for each way in which a message might have left the disk, and changed ids. |
| Name only the last message | A device that has missed one in between sees a conflict where there is none. |
| One id for each line of replacements, and times within it | A restored disk with a slow clock forks the line, and its message loses silently. |
| **Name the last in each of four feeds, with tombstones for the rest** | Chosen. It is a bounded version vector, and costs up to about 45 bytes of each keyed message. |

An author that fetches a lost message still knows that this run's is the later, and says so by a tombstone. So a conflict lasts only if it was restarted in between.

The price is the order across a lost disk: what it sends alone under a slow clock sorts before what it had lost. And if such a replacement has expired by the time that its restarted author meets the lost message, that one stands unmarked.

## Ages

One number cannot serve both sides: nothing may expire early, and nothing old may pass as fresh. So there are two.

| option | verdict |
| --- | --- |
| Let the wall clock bound the time switched off | A clock without a battery starts again in the past, so it bounds nothing. |
| Mark each row at a reboot | Every row would be written again at each boot. |
| **Save the bound as an uptime, with the boot's id** | Chosen. A later boot finds none, without a write. It costs about 14 bytes a row. |
| Send the bound with each fetched message | It changes seldom, so a reply states it only when it does. |

A holder that has lost its bound does not take one from a neighbour, since it fetches no message twice.
