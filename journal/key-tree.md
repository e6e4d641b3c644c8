# The key tree: folded into the roll call, or built after it

**The problem.** Every view needs a fresh secret from every member. The tree that joins them costs round trips, which
hold every send, and exchanges, of which a member may do 32 for a view of 300.

## Three trees

- **Shipped** (K2, K3). A parent makes one exchange with each child as the answers come up, and hashes the results. A
  member pays for each level above it, however many siblings it has, so a site can hang flat from its head and the sites
  from the root. It adds no round. The install needs no signature: links authenticate each hop, and the key binds the terms.
- **Level by level.** A balanced binary tree, begun when the roll call is over. It is built to win if it can: it divides
  between sites, so that only its top levels use slow links; only sponsors climb during the build, with no barrier between
  levels; everyone else gets its copath with the install.
- **Binary fold**, the design first planned. A parent folds its children in one at a time. It adds no round either, but
  a child pays one exchange for each sibling that answered after it.

The last two are in `alternatives/key-tree`, hooked into copies of four protocol files at build time; all else is the same
code. Neither binds an exchange to its two public keys, which spares them a blinding at each level that the shipped tree pays.

```sh
alternatives/key-tree/harrow level-by-level lab run scenarios/rekey-300.toml --on sim --out /tmp/levels
alternatives/key-tree/compare      # the table below
```

## Measured

On sim at eff7b90, the worst of seeds 1 to 3 for each figure; `cascade` and `relief-300` at `--load 0.1`. DH counts
blindings too. Computing takes no simulated time, so exchanges show in the counts and not in the times.

| scenario | key tree | split_ms.max | heal_ms.max | wait_ms.p99 | rekey.dh_mean | rekey.dh_max | rekey.packets_mean | violations.total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rekey-75 | shipped | 24 | 80 | 64 | 4.8 | 13 | 4.2 | 0 |
| rekey-75 | level-by-level | 50 | 107 | 65 | 8.4 | 12 | 7.4 | 0 |
| rekey-75 | binary-fold | 24 | 80 | 64 | 12.2 | 27 | 4.2 | 0 |
| rekey-300 | shipped | 46 | 89 | 90 | 6.2 | 20 | 4.6 | 0 |
| rekey-300 | level-by-level | 87 | 119 | 91 | 10.5 | 16 | 7.4 | 0 |
| rekey-300 | binary-fold | 46 | 89 | 90 | 15.8 | 43 | 4.6 | 0 |
| satellite | shipped | 4,499 | 6,155 | 8,640 | 5.9 | 38 | 8.8 | 0 |
| satellite | level-by-level | 7,519 | 14,946 | 13,747 | 8.0 | 34 | 12.3 | 10 |
| satellite | binary-fold | 5,707 | 5,740 | 7,008 | 9.9 | 63 | 8.2 | 1 |
| cascade | shipped | - | 372 | 1,305 | 5.0 | 35 | 4.7 | 0 |
| cascade | level-by-level | - | 885 | 2,990 | 10.7 | 31 | 9.1 | 0 |
| cascade | binary-fold | - | 360 | 1,386 | 20.1 | 77 | 4.7 | 0 |
| relief-300 | shipped | 3,291 | 1,018 | 686 | 5.0 | 329 | 4.6 | 0 |
| relief-300 | level-by-level | 3,080 | 1,482 | 938 | 9.3 | 189 | 8.0 | 0 |
| relief-300 | binary-fold | 3,448 | 910 | 662 | 16.4 | 781 | 4.6 | 0 |

`cascade` has no judged split. In `relief-300` a node is in many groups, and a view is charged with all the node's work
since its previous one, so `dh_max` says little there.

With the fan-out cut to 7 in `Shape`, as first planned (by hand; not kept), the binary fold gave on `rekey-300` a split of
35 ms and DH of 14.3, at most 36; on `satellite`, 4,831, 5,090 and 6,682 ms, and DH of 8.8, at most 61, with no violation.

## Why the shipped one

Level by level doubles the time of a polite leave and the wait in `cascade`, sends more packets everywhere, and breaks the
deadlines by satellite. It also needs its members after they have answered: one lost during the build fails the attempt, where
a fold just goes on. It wins one thing, a lower worst case of exchanges (16 against 20 at 300 members), since no parent pays for
each child; its mean is higher.

The binary fold has the shipped tree's rounds, and the same times wherever no packet is lost. Their differences in time
elsewhere go both ways, and three seeds cannot tell them from chance. It does up to four times the exchanges, and misses the bar of 32
at 300 members, even on a narrow tree.

**Wrong guesses.** An arithmetic prototype had put the binary fold's worst case at 21 with fan-out 7; on the real tree, counting
blindings, it is 36. A narrow tree was expected to cost time, and in these two scenarios it did not. So the shipped tree's
case against the binary fold is the count of exchanges alone.

## Were they right?

At 48bd543 both passed the [attacker](../docs/attacker.md)'s tests, with 20 random scenarios, run once with their classes put first.
Of the hunt's seeds 1 to 100, one missed a deadline with all three trees, and one more with level by level; none broke a promise
of safety. Neither has run on real processes or been tested against a hostile member.
