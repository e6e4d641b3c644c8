# What a delivery costs

**The problem.** Each member opens, hashes, tags and writes out every message of its groups, wherever the forwarders are placed. We wanted that cheap. It fell by about a fifth,
from 14.4 to 11.2% of a node, and is still nearly four times its roofline. Those figures include copying by `memmove`, which came into the build [later](node-runtime.md).

## The measure

The native program ran `lab/scripts/node-cost`'s scenario under `perf`, with frame pointers: 32 nodes on three cores of a virtual AMD EPYC, each with 720 deliveries a second.
The machine was full, and these cores were overrun, so waits say nothing, and the figures are shares of a node. One percent is about 0.6 µs for each delivery.
They are the medians of three runs in turn, with the range.

| percent of a node | before | after |
| --- | --- | --- |
| opening, hashing and queueing | 9.1 (9.1 to 11.1) | 6.8 (6.5 to 8.3) |
| the line and the socket | 4.2 (4.0 to 4.9) | 3.3 (3.1 to 3.6) |
| the tag | 1.0 (0.9 to 1.2) | 1.0 (0.8 to 1.1) |
| sealing and opening packets | 4.4 (4.1 to 4.4) | 3.6 (3.3 to 3.7) |
| sends, from the socket into the engine | 2.9 (2.8 to 3.1) | 3.0 (3.0 to 3.0) |
| all copying, wherever it is | 4.5 (4.3 to 4.5) | 2.1 (2.1 to 2.1) |

In a flood of 256 bytes among three nodes, a delivery took 11.5, 12.2 and 12.2 µs before, and 11.4, 10.2 and 10.5 after. At 2,000 a second nothing showed: 71 to 83 µs before, and 75 to 80 after.
"After" still had the four changes that gained nothing.

**The roofline.** AES-GCM, SHA-256, SipHash and base64 are about 3% of a node in that profile, or under 2 µs a delivery. Most of the rest may be first touches of a view's objects and code,
since a packet brings only one or two messages of a group.

## What each change gained

They were built together, so each gain is read from its own frames of the profile.

| change | gain |
| --- | --- |
| `HashChain` keeps its label and last link in place, and hashes the message without framing a copy | Framing fell from 1.3% to under 0.1. With one lambda fewer in `Envelopes`, the engines allocate 520 bytes less a delivery, which is 5 to 8% of all. |
| `NativeCall` copies once each way, with no stage on the heap, and a cipher keeps no array for its nonce | Not told apart from the next. Together they halve the copying. |
| The native program copies with `memmove` (the patch) | Its runtime's own loops were 3% of a node, and 8% of a flood. |
| `LineWriter` is the page's buffer, and base64 needs no new array | Most of the 0.9% in the second row, with `memmove`. |
| No search of an empty set in each cycle (`IdleClocks`) | About 0.2%. |

`MessageCostTest` counted the same packets and polls before and after.

## What gained nothing

| tried | percent of a node, without and with |
| --- | --- |
| base64 eight characters at a time, by arithmetic on words | 0.86, 0.88 |
| an array of the senders' names, to spare the way through the roster | 1.1 to 1.4, 1.1 to 1.2 |
| a group's clients in an immutable list, which is one object fewer | 0.8 to 1.0, 0.7 to 1.2 |
| the latest peer's place in `Places`' own fields | 0.8 to 1.6, 0.8 to 1.5 |

The last three are from two runs that mixed both builds. Those hash their histories differently, so they delivered but confirmed nothing, and the evidence is weak.
We had expected 0.16% from each cache miss that was spared. [Prefetching](node-cost.md) disappointed in the same way.

## What was not built

- **Hashing or tagging by the batch.** Each entry's sender needs a tag of the history up to that entry, and members' batches differ.
- **Hashing only the cipher's tag.** Every member has the key, and can make two messages with one tag.
- **Ciphers straight on the heap.** With `memmove` a packet's copies are small beside its cipher, and the JVM would need a linked signature for each function.
- **A cheaper send.** A node of a large run sends a hundredth of what it delivers. In a flood, parsing is 7%, and the collector, at 17%, is the larger aim.
