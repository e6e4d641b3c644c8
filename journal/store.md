# One store for values and wills

**The problem.** Retained values and wills lived in the bridges' memory, and bridges compared them by estimated ages. A polite rolling restart of two bridges 600 ms apart lost 149 of 200 acknowledged values,
because a new bridge was refilled at one value a round trip. A roaming client stayed `offline`, and a killed bridge lost its wills. Each earlier fix had tried to recover when a client really wrote, which cannot be known.

**The choice.** The node stamps a value once, signs it, syncs it to SQLite, and reconciles with its neighbours by ranges. The rules are in [docs/protocol/store.md](../docs/protocol/store.md).
Figures are from `lab/scripts/store-costs`, on three cores of a machine whose other cores were all busy.

## Measured: how the exchange shares a link

A new node fetches 1,100 values of 100 bytes at 600 ms with 1% loss. Times include 3.5 to 4 s of finding the group. An urgent send is confirmed in 1.21 to 1.27 s on the idle link.

| sender | uplink | all values | urgent sends meanwhile: median, worst | bytes on the wire |
| --- | --- | --- | --- | --- |
| takes whatever room the link has, as `bulk` messages do (one run each) | 1 Mbit/s | 9.0 s | 1.39, 1.47 s | 278 kB |
| | 64 kbit/s | 38.8 s | 2.07, 4.61 s | 305 kB |
| also paces itself by queueing delay (four and three runs) | 1 Mbit/s | 11.4 to 12.8 s | 1.21 to 1.23, 1.80 s | 399 to 431 kB |
| | 64 kbit/s | 55 to 56 s | 1.40 to 1.42, 2.61 s | 341 to 347 kB |

I guessed that yielding to other traffic inside the node would do. It did not: the queue stands in the router, where nothing overtakes. Pacing was kept, since the remaining 0.15 s is one packet's own time.
It has a cost that I did not foresee. The records are about 210 kB, and on the ample link twice that is sent. The likely cause is that a link with room to spare sends message packets a second time against loss, and a paced sender always leaves room. A lane that is never copied would save it.

## Decided without building the other way

| question | chosen | rejected, and why |
| --- | --- | --- |
| Disk or network first? | Disk. The client's later sends wait behind it. | Both at once would save a sync, but a full disk could then not say `refused`. |
| Does delivery wait for the receiver's disk? | No. The signature is checked on the protocol's thread, and clients take the highest stamp. | One hung disk would stop the group. |
| Push or pull? | Pull, since only the receiver knows that a range is already on its way. | Pushing sends a copy from every neighbour. |
| Ranges or a sketch? | Ranges. They need no estimate of the difference, and resume after a cut. | A sketch, as revocations use, saves two or three round trips, but takes a scan of the whole store for each size. |
| A hostile stamp | Accept any, follow the clock only so far, and refuse to succeed the absurd. Both bounds move with the wall clock. | Under a fixed bound the attacker stamps just below it, an honest successor lands on it, and the key stays frozen after the revocation. Rejecting by the local clock makes nodes with wrong clocks diverge. |
| Saving the clock | Its reading, plus downtime that the uptime proves. | Its offset from the wall clock adds 57 years whenever a machine that booted in 1970 is set right. |
| The disk's key | Derived from the device's. | A key file beside the database protects nothing. A passphrase stops unattended starts. |
| A revoked author's values | Dropped, and [later cleared too](attacks-on-store-and-register.md). | If they were kept, newcomers could not take them, and fingerprints would differ for ever. |
| Clearings | Kept for good. | Collecting them safely needs a receipt from every registered device. |

## What the tests found

- A neighbour that offered and never replied took its ranges again at every timeout, and so kept the other neighbours' records away, and `caught_up` too.
- A node with a failed disk cuts the tree, so its neighbours take a detour. That passed once and then failed on real processes. Reading the code gave three causes, each of which now has a test that failed first; which of them struck is not known.
  Jobs behind a failed one in a batch were skipped, even a revocation. A hub that was already a neighbour was not told of the detour. A receipt could come from a session that had since ended.
- Two runs of 100 s on four real nodes, with 82 kills, stops, pauses, cuts and heals, lost none of 21,075 acknowledged puts. No stamp was below one that its client had seen, and all agreed within 3.5 s of the last heal.

## For kept messages and files

A new kind gets its own range of positions, share and cursor, and notes can hold sessions. Three things fall short of what is wanted there.
Puts reach 2,300 to 3,300 a second when three nodes and their client share three cores; libsodium calls and SQLite lead the profile.
Under that load the process grows to 210 MB, although only 13 MB of the heap is live, because the collector fills the whole heap before a full collection. And a reply serves any member, so entitlement needs fingerprints for each receiver.
