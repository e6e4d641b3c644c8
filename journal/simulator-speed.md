# What a simulation costs

**The problem.** `region-10000` at 2% of its load took 44 core-minutes and 53 GB to form and play 6 s. **It is not solved**, and that run was not repeated.

## Where it goes

I expected the event queue or the checker. In a flight recording of `storm-1000` at 2%, 96% of the samples were inside the nodes' own cycles.

| share | what |
| --- | --- |
| 27% | polling groups, of which 8% is `Seat.ration` |
| 15% | flushing links |
| 15% | X25519 and signature checks (about 21% in the hunt) |
| 9% | `status`, which the lab asks for after each view only to read four counters; it sorts every member of every group |

In the first 45 s of a run on one core, the JIT compiler took 34% of the time, and the kernel's clearing of new pages 11%.

The live heap was 2.4 GB for 1,000 nodes. It held 2.6 million `Member`s, each with its own contact, address and incarnation, 8.5 million strings and 13 million map entries.
Each node keeps its own copy of each roster, so the heap grows with the sum of the squares of the groups' sizes. That is about twelve times as large in `region-10000`.

## What was tried

The case has 400 nodes in 50 groups, with one split and heal, on one core of a busy machine. Each row is one run, and adds to the one above.

| | processor time | live heap at time 0 |
| --- | --- | --- |
| as it was | 94 s | 564 MB |
| **curve results shared between nodes** | 87 s | |
| the parallel collector, **huge pages** | 87 s | |
| **compact headers**, a heap of 31 GB | 83 s | |
| **string deduplication** | 82 s | 382 MB under G1; 482 MB without the limit of 31 GB |

The bold ones were kept. G1 with huge pages, compact headers and that limit took 81 s, so the collector stayed. The limit gives short pointers, but `region-10000` may not fit under it, so it is left to the user.

Three further pairs, on a machine that was by then overloaded, **did not show the gain clearly**: 100, 105 and 114 s before, and 93, 103 and 104 s after. The peak resident size rose, from 3.3 to 4.3 GB to 4.5 to 5.1.
Fifty seeds of the hunt took 82, 97 and 102 s before, and 90, 96 and 112 s after.

All that was before receipts. With them every member checks the same signatures, which is what the cache is for. Then 12% of the hunt's samples were in libsodium's SHA-256, which is plain C,
so a simulation now hashes with the JDK's. That gain was not timed.

## What would help

All of it is in the protocol: polling only the groups that have work, a way to read the counters alone, and one `Contact` for each device in a node, where there is now one for each group.
