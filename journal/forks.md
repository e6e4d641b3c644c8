# Forks in an author's history

**The problem.** A node sends from an emptied disk under a slow clock, and is restarted before it meets anybody. Its new messages sorted before the lost ones, and nothing said so (B1411). If a keyed one had expired by then, the lost one stood with no conflict (B1410).

Both have one cause. Two messages have an order only if the disk that sent one knew of the other, and the product kept that doubt only while both were held, and only for one key.

The order cannot be found. Take a disk that sends alone and is backed up. It is then emptied, sends again ten minutes later, and the backup is restored. Every disk is now as in the first case, and the true order is the opposite.

| option | verdict |
| --- | --- |
| The running disk's messages are the later | It revives a replaced order from a backup. |
| Move messages with the clock | Deleted before: see [the last design](kept-messages-say-what-is-known.md). |
| A gap with a new reason | Nothing is missing, and the library's older programs would take it for an expiry. |
| The author marks its feed | It may never meet the lost messages, while a carrier brings both to a reader. |
| Find forks by the predecessor that a message names | That leaves out expired ones, so every restart after an expiry would look like a fork. |
| Mark only the first message of a branch | It may expire before the others are read. |
| **Each message signs the last that its disk knew of, and each node marks what it tells after a fork** | Chosen. It costs about 10 bytes, only where that is not the predecessor. |

A right clock gets the mark too, since no reader can know that it was right. The marks end with a message that comes live or is surely younger than the fork.

A mark can be needless. A message that an addendum brings after later ones also comes without having been awaited, and one of an earlier build does not say what its disk knew.
One fork is not seen: a branch that falls wholly within a stretch that was given up as out of reach, until a message of the other branch in that stretch comes. The reader has had a gap there.

## Conflicts

A conflict was computed from the rows, so it ended with either. Now a holder notes a rival that expires, and the author names the rival in a claim when it fetches the lost message. The first covers an author that never comes back. The second covers holders that never get the rival: an emptied disk that has met nobody keeps its messages for nobody, which a tester had seen as a merge that did not end.

A replacement also did not name a message of the store's format 3, which fell by its time alone. So it stood wherever the replacement did not go. It is now named, and gets a tombstone if its author fetches it and the recipients differ.

**Tests.** `EmptiedAuthorTest`. The hunt's judges now ask for both marks.

## What the stricter hunt found

The judges had accepted a conflict without a restart, `may_have_belonged` for any expired message, and any earlier gap for a skip. Of seeds 1 to 1,200, these are still findings, and in each the product's words are true:

- 290, 414, 933 and 985 are the limit B994.
- In 731 the only copy of a keyed message is damaged, so the next cannot name what that one had replaced. Its author has had the old one and does not fetch it again, so the conflict stays until the next with that key.
- In 327 the author is a visitor, which is not given its own lost message. The conflict stays too.

The same seeds gave the same six once the store had its own module, and three more. In 586 a newcomer reboots, which is B994 again. 747 was [B2100](bugs/B2100-kept-for-a-replaced-device.md), and 780 was [B2101](bugs/B2101-a-hung-disk-and-its-detours.md).

A first try asked that no node hold a replaced message unmarked. Visitors do (807, 978), if they were away for the replacement, since they are owed nothing.
