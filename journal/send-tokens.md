# Where a send's token lives

**The problem.** A program that was killed 20 times while it sent 300 kept orders, and sent again whatever it had not recorded, delivered 15 of them twice in Python and 16 in JavaScript.
Adding `key` still gave 14 and 16, since a replacement is a message too. Reading `log` before each resend gave none, but cannot work once the message has expired.

| option | for | against |
| --- | --- | --- |
| **A private note, in the message's transaction** (chosen) | No format changes, so every earlier store opens as it did. No further sync and nothing on the wire. It outlasts the message. | An empty or old disk forgets it. |
| The token inside the signed message | A node that fetches its own messages back learns their tokens. | A new stored form, and more bytes at every member. It ends with the message, so the note is needed as well. It helps only while a holder is in reach, and a node cannot tell an old disk from a restart, so every first send would have to wait for company. |
| Receivers drop repeats by token | It works after a lost disk. | The two copies have different ids and receipts, and a different payload cannot be refused. |

Only the first was built. The manual says what it does not cover, and `TokensTest` pins that.

**Details that were not obvious.**

- A repeat must skip the send's conditions. Otherwise one with `min_members` is `refused` during a split, and its program concludes that the order never went. A send that has to wait therefore looks its token up first. One that need not wait does so only within its own write.
- A repeat writes its note again. Without that it answers `saved` from a commit whose sync has failed, which a power cut can still undo.
- A damaged note reads as an absent one, which would send the order again. So the row's presence decides, and the send is refused.
- Notes have no index by time. A second note, whose id begins with the minute of deletion, gives one without a new table.

**Result.** `OnceIT` starts the examples from the first order after each of 20 kills, four of which kill the node too. The receiver has 300 of 300, once each and in order, and every repeat has the first one's id.
