# Where a send's token lives

**The problem.** A program that was killed 20 times while it sent 300 kept orders, and sent again whatever it had not recorded, delivered 15 of them twice in Python and 16 in JavaScript.
Adding `key` still gave 14 and 16, since a replacement is a message too. Reading `log` before each resend gave none, but cannot work once the message has expired.

| option | for | against |
| --- | --- | --- |
| A private note, in the message's transaction | No format changes, so every earlier store opens as it did. No further sync and nothing on the wire. It outlasts the message. | An empty or old disk forgets it. |
| The token inside the signed message | A node that fetches its own messages back learns their tokens. | A new stored form, and more bytes at every member. It ends with the message, so the note is needed as well. It helps only while a holder is in reach, and a node cannot tell an old disk from a restart, so every first send would have to wait for company. |
| Receivers drop repeats by token | It works after a lost disk. | The two copies have different ids and receipts, and a different payload cannot be refused. |

At first only the note was built, and a tester then delivered an order twice from an emptied disk. Now all three are, since each covers a case that the others leave:

| the first copy is | what stops the second | test, which failed without it |
| --- | --- | --- |
| on this disk, or was | the note | `OnceTest.twoClientsThatRaceShareOneMessage` |
| at a member of the view | the hash in the message, and a wait for the view's echo | `anEmptiedDiskCatchesUpBeforeItAnswers` |
| at a device that is away | that recipient's own note | `oneThatCanAskNobodySaysSo…` |
| expired everywhere | the same; the author sees numbers in its own feed that it never had | `aTokenWhoseMessageHasExpiredEverywhere…` |

It costs 8 bytes a message, two more notes at each member, and the short form of a fetched run.

- **A recipient cannot drop a live copy.** A view's messages have no holes, and the loop never waits for the disk. So the author keeps a doubtful send out of the view, and recipients drop it when they fetch it. They still hold and forward it, since another device may have neither copy.
- **Waiting for everybody was rejected.** No start can tell an old disk from its own, so every restart during a split would stop all orders. The send goes on and says `may_repeat`.
- **A recipient's note must not decide alone.** It outlives the token at a node that was switched off, and would then hide next Monday's order under `monday:1`. The two messages' signed times decide.
- **A first copy whose file never came hid nothing at first,** lest the lost disk take the file with it. That told files twice. Now the repeat supplies the parts (B2185).
- **A token goes without a key (B2080).** A repeat replaces its first, by a tombstone if need be. Hiding it would leave a reader that had yet to get the first with neither. Mending that needs each reader's own record of tokens.
  Refusing only a send in doubt was considered. It would refuse after every restart while any device is away, which a program would first meet in a split. It would also stay wrong where two emptied nodes meet only each other, or where the replaced first outlives its feed. So the pair is always refused, and a program learns that at its first try.

**Details that were not obvious.**

- A repeat must skip the send's conditions. Otherwise one with `min_members` is `refused` during a split, and its program concludes that the order never went. A send that has to wait therefore looks its token up first. One that need not wait does so only within its own write.
- A repeat writes its note again. Without that it answers `saved` from a commit whose sync has failed, which a power cut can still undo.
- A damaged note reads as an absent one, which would send the order again. So the row's presence decides, and the send is refused.
- Notes have no index by time. A second note, whose id begins with the minute of deletion, gives one without a new table.

**Result.** `OnceIT` starts the examples from the first order after each of 20 kills, four of which kill the node too. The receiver has 300 of 300, once each and in order, and every repeat has the first one's id.
