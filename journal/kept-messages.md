# Kept messages

**The problem.** A convoy that was away for three minutes got 0 of 18 orders. The store could carry records across a split, but served any member, and in the random order of its keys' hashes.

**The choice.** Signed logs, one for each author, run and list of recipients, on the store's exchange. The rules are in [docs/protocol/kept.md](../docs/protocol/kept.md), and the figures in [performance](past-figures.md#kept-messages).

## Decided without building the other way

| question | chosen | rejected, and why |
| --- | --- | --- |
| Records or logs? | Logs, with ranges of numbers. | A record for each message arrives out of order, and costs 24 bytes in each comparison. |
| Entitlement | A new feed whenever the recipients change, so a feed is owed whole or not at all. | With one log for each author, a holder must say "not yours", and a liar could so hide an order for good. |
| A newcomer in the middle of the tree | Recipients exchange around it. Headers go to all, so that they know to. | Encrypting for the recipients takes a wrapped key for each, and a holder could no longer refuse a leaver. |
| Disk or network first? | Disk, since every outcome but a refusal says that it is saved. | Both at once would be as quick as a plain send, but a full disk could not refuse. |
| Receipts | Polled by whoever asks, and signed. | Spreading each to all costs the square of the group. Summed bitmaps would be a relay's word. |
| Order | Live messages are never held. `follow` holds them for their predecessors. | Holding a live one would hold the plain sends behind it. |
| Signatures in a reply | One for each 4 KiB of a hash chain. | One for each message adds a third to 200 bytes. |

## What the runs found

These are `blinking-dishes` on the simulator, seed 28. Other changes to the protocol landed between the rows.

| version | repeated | slowest catch-up |
| --- | --- | --- |
| the first | 507 | 27.2 s |
| a reply leaves out what is still to come live | 0 | 23.9 s |
| the exchange starts at half the uplinks' known rate | 0 | 30.2 s |
| it slows only for a queue that has stood for a round trip | 0 | 22.5 s |

I had thought that the live copy always comes first. Within a site it does not: it goes by a far root, and the exchange takes a millisecond. No test of two or three stores could show that.

I guessed that the slow start was what held the convoy up. The known rate was only 16 kB/s, and a trace showed bursts of live messages halving the rate three times in three seconds.
The filter against that may cost urgent sends something. At 64 kbit/s their median during a transfer stayed at 1.42 s, but the worst of one run was 4.3 s, against 2.6 before.

An outside check then found authors' order broken at merges. A node gave up waiting once its neighbours had no more, though they had yet to hear from the other side. It now needs the echo to name the whole view.

## Still short

- Camps catch up in 1.3 to 1.5 s at the median, but their worst is 16 s. The likely cause is a convoy's new message waiting for that author's backlog.
- Each change of parent begins the comparison and the slow start again. The convoy had four parents in ten seconds.
- Only half of the bytes for 1,000 short messages are payload, although the replies themselves are over 83%. The likely cause is still [the second copies](store.md) that a link with spare room sends.
- A sender syncs three times for one message: to save it, to note its delivery and to note its outcome. The last two could wait for the next.
- Under full load the heap is used to its limit, as it is for values.
