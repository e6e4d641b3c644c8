# Hunting the store

[The core's hunt](hunt.md) draws no kept message, no value and no failing disk. In that layer a few hours of testing by models found dozens of bugs, each with a script of its own that takes minutes.
So the store got a hunt too: [testing.md](../docs/testing.md#the-stores-hunt) says how to run it.

## Choices

- **The judges see only requests, notices and faults.** The store's insides were being rewritten meanwhile, and the judges needed no change for that.
- **Progress is demanded while disks still fail.** Most finds below would have vanished if everything were healed at once.
- **A seed uses only some kinds of fault.** One lost disk excuses a lost message, so a run with every fault proves little.
- **It is a module of its own.** In `node` it would need `protocol`'s test jar, which the launcher's build skips.
- **Small bounds need a private copy.** The compiler inlines constants, and shipped code gets no switch for tests. So a seed varies only `Limits`, and `--small` compiles the rest. That has been run on only 24 seeds, which passed.

The first judge was too strict in five ways, each against the documents: it owed a visitor its own messages back, demanded order for a message that had expired, awaited receipts on a watch that the node had ended,
demanded `caught_up` beside a hung disk, and called a gap false when a message was lost for good. A second reader found four of those excuses too wide, and they were narrowed.

## Does it find known bugs?

Ten are proved, the first six as follows. Fifteen fixes were taken out of d57290ce, one at a time, by a line or two each. Those of seeds 1 to 500 that have the needed steps, and pass without the mutation, were played for up to 50 s.

| found | first seed | as |
| --- | --- | --- |
| B405, a hung disk stops the exchange | 5 | `NO_MESSAGE` |
| B408, a detour ends at one end only | 69 | `NO_GAP` |
| B412, a replaced message outlives its replacement | 273, the only one | `NOT_REPLACED` |
| B414, no gap for a keyed message | 6 | `NO_GAP` |
| B572, refused after a failed sync | 6 | `REFUSED_ARRIVED` |
| B576, a blind watcher | 95 | `NO_VALUE` |

Nine were not found in that time: B400, B404, B406, B409, B410, B411, B440, and both halves of B578. It was not checked that those mutations bring their bugs back.
The likely reason is that faults fall at random times and devices, and seldom just on a request. Aiming them is the next thing to try.

A second set of fixes was taken out of 61343a42 and f1a598c5. Five of those six were played again: B405, B414, B572 and B576 showed on the same seeds, and B412 no longer did. These showed too, which makes ten on that code. The hunt had itself found the last three.

| found | seed | as |
| --- | --- | --- |
| B409, a timer ends the wait for a predecessor | 272 | `OUT_OF_ORDER` |
| B411, a replacement from an old disk loses | 1702, which breaks other rules with the fix in (B734) | `VANISHED` |
| B433, an expired replacement is undone | 738 | `NOT_REPLACED` |
| B669, the echo ends beside a full disk | 31 | `NO_GAP` |
| B747, acknowledgements are forgotten | 648 | `TOLD_TWICE` |
| B750, a refused claim fires | 1690 | `REFUSED_ARRIVED` |

B404 and B407 did not show in three minutes.

Before their fixes, the hunt also met a broken order (B409), a keyed message that lost to an older one (B411), and an expired message that passed as fresh. Those were matched by reading, with earlier plans and the stricter judge.

## New bugs

| it showed | cause |
| --- | --- |
| an acknowledged message came again | [B660](bugs/B660-acknowledged-before-its-feed.md) and [B661](bugs/B661-acknowledgements-lost-at-a-stop.md) |
| a returning device told its clients nothing | it waited for the listing of an author whose disk hung |
| a file never came whole | a holder mended a damaged part, and made no new offer |
| no gap came | an expiry led to no offer |
| a message came late and then live | a failed transaction made its author forget what was in flight |
| two failing disks hold up a third member | [B669](bugs/B669-two-failing-disks.md) |

At d57290ce 9 of seeds 1 to 500 failed. At 24c29aff 3 of 1 to 450 did: 31 and 209 by B669, and 366 likewise.

Of seeds 1 to 3,000 at 61343a42, 17 failed. Twelve had a needless gap. In the seven of them that were traced, a newcomer could not tell whether a message had left it out (H11). One was B750, and one B734.
In two the hunt had handed requests to a frozen node. In one, a gap came before the expiry of a message whose only holder hung.

## Later runs

Each run was of fresh seeds, after the mends of the one before.

| seeds | failed | causes |
| --- | --- | --- |
| 3,001 to 7,000 | 14 | five holes of keyed feeds (B997), two of B966, B964, B967, and five errors of the judge |
| 10,001 to 13,000 | 4 | two of B966, B968, and an early gap (B995) |
| 20,001 to 24,000 | 4 | B969, an early gap, and two devices that were added to a message after its gap, and so had it out of order |
| 30,001 to 33,000 | 1 | B970 |

The judge asked for more than is promised in four ways, and no longer does. It forbade a newcomer's gap although reboots had hidden the message's age (B994), and a gap before an addendum whose author or witness was away. It counted `caught_up` from a late client's join, and not from its node's. And it wanted a tombstone from an author whose disk was full.
It is stricter in that a message which leaves a device out explains only one gap, and none at a visitor.
