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
