# A value for each writer

## The problem

A key had one slot, so each loser was destroyed. That made a loss of every wrong winner: a clock that was set in a split (B431), an emptied disk with a slow clock, a leap at a reboot, and a thief (B437).
Each had its own rule. No rule can choose the right winner, since a day switched off looks like a clock that was set forward. So the loser must stay.

## The options

| option | verdict |
| --- | --- |
| A slot for each key and device | It misses the emptied or restored disk, whose new value loses to its own old one. |
| A slot for each key and disk | A restored disk has the same id, and counters only hide that after one more put. |
| **A slot for each key and run,** with a version vector | Chosen. A put deletes its device's earlier runs' values that it has seen, so a device still has one row. |
| Whole vectors | They grow with each restart and each device, and a live message has 8 bytes to spare in the worst case. Vectors may therefore leave entries out, which errs only towards a needless conflict. |
| All slots of a key at one position | It needs no index, but the exchange lists 16 records for a position and never ends a reply within one. A position for each slot left the exchange as it was. |
| Delete a value once two other devices have seen it, or after a month | It bounds the rows, but two thieves or a late revocation lose the value again. |

Old rows are not rewritten. They stay in their key's old slot and count as one writer's, so the upgrade is one index, and a full disk can be read without it.

## What was not foreseen

- **Repeating a put by its stamp** signs it again, after the node has forgotten what it had seen. So the stamp's hash leaves the ancestry out, and is checked by every member. A client could now work such a hash out, so a repeat may not be ahead of the clock.
- **Room.** If one device sets keys and another clears them, the first one's share fills with values that nobody can see. So an author retires its replaced values when room is short. Nobody else may, or a thief would.
- **Stamps must not fall.** The first plan told a value that stands again under its own lower stamp, after `dropped`. A watcher that is behind holds an earlier stamp of the thief's, is never told to drop that one, and would keep it for good. So a key is told under its highest stamp.
- **The old slot was still a way to destroy.** A thief's value in the old form, which a member that was away can bring, took an honest one's place there. The loser now moves to its author's slot, under an unsigned mark.
- **B1023 does not fall out,** for the same reason.
- **A value that was beneath still cannot simply stand again.** "Open", and then "mined" from a radio that is stolen a week later, look like a thief's overwriting.

## The cost

A value has 16 more bytes, and 14 for each entry: none for a key that one run writes, and usually at most 18. A key has a row for each device that has written it, and each write reads them all.
A replaced payload stays on every disk until its author replaces it too. The code grew by some 600 lines, although `Overwritten` and `Renewals` went.

## The checks

`ConflictsTest` plays random puts, reboots with wrong clocks and meetings against a model that knows what each disk has had. The values and conflicts that are told must be just the puts that none had seen.
