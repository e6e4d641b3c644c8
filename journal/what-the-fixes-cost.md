# What the fixes since 823493d cost

Each bug's page has its own cost. This is the sum.

## Speed

`relief-300` on real processes, with its own seed, on a 32-core machine that ran nothing else. The two commits ran in turn, three times each, and no run is left out.
None broke a promise, missed a message or made a needless view. 007ba99 still had the slow start that was tried for B67, and lacked the fixes from B119 on, bar B130.

| | 823493d | 007ba99 |
| --- | --- | --- |
| wait p99, ms | 822, 792, 829 | 859, 833, 821 |
| calm wait p99, ms | 566, 548, 559 | 581, 597, 560 |
| slowest split, ms | 1,882, 1,776, 2,185 | 1,872, 2,266, 2,123 |
| slowest heal, ms | 958, 940, 973 | 1,060, 1,063, 1,064 |
| cores for a node | 0.050, 0.050, 0.051 | 0.055, 0.054, 0.053 |
| largest node, MB | 82, 83, 82 | 88, 88, 88 |

So a heal takes about 0.1 s longer, and a node needs about 7% more processor time and 6 MB more memory. The waits' ranges overlap.

## Random networks

On the simulator, with the same seeds for both commits. Stretch is a network's wait p99 over what its links allow.

| | 823493d | 6fb63ea |
| --- | --- | --- |
| 100 networks: failing | 1 | 0 |
| with a reachable member left out | 22 | 7 |
| stretch p50, p95 | 1.33, 3.62 | 1.28, 3.41 |
| 100 rough networks: failing | 1 | 2 |
| with a reachable member left out | 22 | 10 |
| stretch p50, p95 | 1.44, 4.99 | 1.32, 5.81 |

The two rough networks that fail now each miss one deadline, and held at 823493d. They were not traced.
Without any fault, 0.2 to 1.2% of leaves in a soak of leaves and joins end unconfirmed, against 0.1 to 0.3% just before B138.

## Formats

- **The wire is version 3,** and does not talk to version 2; each names the other. It has a third lane (B37), tags and proofs (B36), introductions (B56), a local address in contacts (B59),
  notices of a lost session (B58), a local broadcast (B60), and more in `Gone` and `Released` (B64, B138). Upgrade all nodes together.
- **Bridges** put other envelopes around retained values (B6). Upgrade a group's bridges together. One that listens beyond loopback needs `--password-file` or `--allow-anonymous` (B46).
- **Credentials.** Each issue of a name is a new generation (B42). Old credentials and state directories still work.
