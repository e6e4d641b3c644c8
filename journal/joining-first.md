# A cold node joins first

**The problem.** Seventy nodes restart on one core, into a group of 470 and about 17 others each, with 150 deliveries a second for each node. Their slowest heal took 18 to 21 s on a quiet machine, as in [`region-fifth`](ten-to-a-core.md).
**It now takes 9 to 11 s on a crowded machine, so the bar of 10 s is not yet held.** Every run below had other work on the machine's other cores, which differed from run to run. Each row is one run.

## Where the time went

| ms a node, by `perf`, in the 20 s after the restart; 286 is the whole core | before |
| --- | --- |
| checking signatures: of messages; of credentials; of registrations | 21; 5; 4 |
| testing signers' keys | 15 |
| X25519 | 22 |
| the collector | 28 |
| page faults, a quarter of them in the collector | 25 |
| reading and writing the register | 11 |

The rest is spread thinly over polls, installs and packets. Traces of the roll calls showed more than the profile did.

- **A second merge never fits in a heal.** It waits until the first view is settled, and by then each hop takes a second. So the first must take everybody in.
- The first left out those who started last, and those deep in a chain of joiners. The sixth level of a roll call has about a second, and a starved hop took 0.3 to 0.8 s each way.
- The groups that merged first filled the core with their messages, while the others still needed it.
- A starved node checked 16 signatures in a poll, and had two or three polls a second. It could never catch up with 150.

## What each step gained

Each row adds to the one above.

| | slowest heal, s | groups of 58 with a second view | the worst second's median wait, s |
| --- | --- | --- | --- |
| before | never; 29.8 | 38 in the second | no end; no end |
| a leaner start, no test of preloaded keys, no check of preloaded credentials | never; never | 43; 46 | no end; no end |
| deliveries wait for the node's own first views; a merge waits up to 5 s while newcomers keep coming; 64 checks in a poll | 20.5; 22.7 | 9; 3 | 9.3; 7.1 |
| a starved joiner counts as two levels; checks by the time since the last poll; no registrations meanwhile | 18.9 | 1 | 10.2 |
| deliveries wait until those views are settled | 6.8 | 0 | 10.6 |
| what has waited is all checked; 45 checks at most; a starved node checks a fifth as many registrations, and a badly starved one reviews its trees a third as often | 11.7 | 1 | 8.3 |
| **as built,** in four runs, the last three with [the newer clock](where-a-hop-waits.md) | 11.1; 8.8; 9.3; 11.2 | | 8.1; 10.3; 8.7; 12.7 |

The changes within a row were not run apart. No send was left unconfirmed from the third row on, and no run as built had a needless view.

**The start, by itself,** took 67 ms of processor time before, 51 with [B2640](bugs/B2640-register-grows-with-every-start.md) mended and a leaner launcher, and 49 with its first eight collections promoting at once (`CollectorPolicy`). Those are medians of 21 in turn.
In the crowd, testing keys and checking credentials fell from 20 ms to under 1. The collector showed no clear gain there: 28 ms before, and 37 and 26 in two runs after.

**Signatures.** A device's `peers` now says that the authority has tested its keys, so the same signatures are accepted without that test.
Messages that a node has put off would look like a flood, of which O7 checks few. So they are all checked, and are not counted. That rule still leaves 11% of the signed messages unchecked at these nodes, both with these changes and without.

## What failed, and wrong guesses

- **The start was not the cause.** A heal is counted from the last node's join, so a leaner start only brings the joins closer together.
- **Sharing a poll's checks among the groups, by their backlogs.** A receipt waits for the slowest member's turn, so we expected 3 s less. Two runs had heals of 20.3 and 19.0 s and waits of 11.7 and 13.8.
  We suppose that a turn and an acknowledgement for every group in every poll cost more than the order saved.
- Vetting needs six polls for a round, so we suspected it. In the trace nine edges in ten were vetted within a second.
- Libsodium's own test of a key takes 45 µs for about 110. We did not use it, since we recall that 1.0.20 passes a point with a part of order two.
- Neither library can check a batch, and a batch accepts other signatures than a single check does.

## What stands in the way

- **Checks are nearly half of the core while the backlog drains.** Libsodium takes 62 to 67 µs for one and 35 for X25519. AWS-LC took 32 to 40 and 21 to 24 beside it.
  The Corretto provider's jar has that code, but does not export it, so it would have to be reached through the provider's Java classes.
- **Chains of joiners.** Seven of a group's nine hung one from another, and the install took 6 s to reach the last. `Flattener` shortens only chains between sites. A move just before the call could miss it, so a remedy must act while the tree forms.
- **A storm's first seconds were not profiled at their size.** Here a warm node's first 1.5 s of traffic cost 9% more than later ones, nearly half of it for pair keys. The tests of keys were gone by then.
