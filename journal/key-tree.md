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

The last two are in `dev/alternatives/key-tree`, hooked into copies of four protocol files at build time; all else is the same
code. Neither binds an exchange to its two public keys, which spares them a blinding at each level that the shipped tree pays.
Their hooks do not fit the [second timing layer](timing-layer.md), so these commands build and run all three designs on ebea54a, and `./harrow test` no longer tests the two.

```sh
dev/alternatives/key-tree/harrow level-by-level lab run scenarios/rekey-300.toml --on sim --out /tmp/levels
dev/alternatives/compare /tmp/designs rekey-75 rekey-300 rekey-1200 relief-300 cascade merge-storm satellite rough-links \
  quiet-radio thin-uplinks --designs shipped level-by-level binary-fold      # the table below, with more columns
```

## Measured

On sim at 1356345 (with the alternatives as they came with this table), at full load; a cell is seeds 1 / 2 / 3, times are in ms, and a bold figure misses a bar. No run missed a
message. DH counts blindings too. Computing takes no simulated time, so exchanges show in the counts and not in the times.

| scenario | key tree | wait p99 | split max | heal max | DH mean | DH max | packets a view | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| rekey-75 | shipped | 63 / 61 / 64 | 24 / 26 / 21 | 68 / 61 / 65 | 4.8 / 4.8 / 4.8 | 13 / 13 / 13 | 4.2 / 4.2 / 4.2 | 0 / 0 / 0 |
| rekey-75 | level-by-level | 64 / 62 / 64 | 50 / 49 / 54 | 101 / 96 / 97 | 8.3 / 8.3 / 8.4 | 12 / 12 / 12 | 7.3 / 7.3 / 7.4 | 0 / 0 / 0 |
| rekey-75 | binary-fold | 63 / 61 / 64 | 24 / 26 / 21 | 68 / 61 / 65 | 12.3 / 12.3 / 12.2 | 28 / 27 / 27 | 4.2 / 4.2 / 4.2 | 0 / 0 / 0 |
| rekey-300 | shipped | 88 / 84 / 88 | 41 / 49 / 52 | 78 / 75 / 82 | 6.2 / 6.2 / 6.2 | 20 / 19 / 19 | 4.5 / 4.5 / 4.4 | 0 / 0 / 0 |
| rekey-300 | level-by-level | 93 / 90 / 95 | 78 / 80 / 77 | 115 / 116 / 111 | 10.5 / 10.5 / 10.5 | 16 / 15 / 16 | 7.4 / 7.7 / 7.3 | 0 / 0 / 0 |
| rekey-300 | binary-fold | 88 / 84 / 88 | 41 / 49 / 52 | 78 / 75 / 82 | 15.8 / 15.8 / 15.8 | **42 / 41 / 41** | 4.5 / 4.6 / 4.4 | 0 / 0 / 0 |
| rekey-1200 | shipped | 120 / 134 / 120 | 44 / 58 / 75 | 117 / 122 / 124 | 8.2 / 8.2 / 8.3 | 22 / 22 / 22 | 5.2 / 5.1 / 5.1 | 0 / 0 / 0 |
| rekey-1200 | level-by-level | 126 / 128 / 124 | 91 / 115 / 130 | 160 / 160 / 170 | 12.8 / 12.8 / 12.8 | 19 / 19 / 19 | 7.9 / 7.9 / 8.0 | 0 / 0 / 0 |
| rekey-1200 | binary-fold | 119 / 134 / 120 | 49 / 58 / 75 | 113 / 122 / 124 | 17.2 / 17.4 / 17.4 | 49 / 49 / 49 | 5.3 / 5.1 / 5.1 | 0 / 0 / 0 |
| relief-300 | shipped | 500 / 455 / 463 | 1,001 / 1,004 / 988 | 960 / 897 / 848 | 5.0 / 4.9 / 5.0 | 418 / 388 / 425 | 4.3 / 4.6 / 4.7 | 0 / 0 / 0 |
| relief-300 | level-by-level | 814 / 706 / 721 | 1,272 / 1,275 / 1,208 | 1,462 / 1,252 / 1,268 | 9.3 / 9.1 / 9.1 | 203 / 158 / 133 | 7.4 / 7.8 / 7.8 | 0 / 0 / 0 |
| relief-300 | binary-fold | 493 / 457 / 458 | 926 / 995 / 972 | 867 / 878 / 900 | 16.3 / 15.5 / 15.5 | 777 / 681 / 793 | 4.5 / 4.7 / 4.7 | 0 / 0 / 0 |
| cascade | shipped | 1,089 / 984 / 1,035 | - | 358 / 232 / 230 | 4.9 / 4.9 / 5.0 | 35 / 35 / 36 | 4.5 / 4.6 / 4.7 | 0 / 0 / 0 |
| cascade | level-by-level | 2,622 / 2,830 / 3,315 | - | 824 / 716 / 695 | 10.6 / 10.4 / 10.7 | 29 / 27 / 29 | 9.0 / 8.5 / 9.2 | 0 / 0 / 0 |
| cascade | binary-fold | 1,262 / 1,057 / 1,100 | - | 376 / 228 / 232 | 19.9 / 20.0 / 19.9 | 66 / 66 / 72 | 4.6 / 4.6 / 4.8 | 0 / 0 / 0 |
| merge-storm | shipped | 1,664 / 1,827 / 1,626 | 3,572 / 3,276 / 3,244 | 4,318 / 4,372 / 3,951 | 6.4 / 6.3 / 6.1 | 161 / 102 / 115 | 9.9 / 10.8 / 10.6 | 0 / 0 / 0 |
| merge-storm | level-by-level | 2,958 / 2,800 / 2,307 | 3,578 / 3,404 / 3,131 | **5,604 / 9,062 / 5,847** | 7.2 / 7.0 / 7.0 | 74 / 69 / 67 | 12.9 / 13.7 / 13.0 | 0 / 0 / 0 |
| merge-storm | binary-fold | 1,677 / 1,714 / 1,750 | 3,518 / 3,290 / 3,360 | 4,305 / **5,158** / 4,508 | 9.1 / 8.4 / 8.9 | 270 / 173 / 198 | 10.3 / 10.8 / 10.2 | 0 / 0 / 0 |
| satellite | shipped | 4,851 / 6,042 / 4,426 | 3,776 / 3,077 / 3,001 | 4,632 / 3,904 / 3,296 | 5.4 / 5.5 / 5.4 | 49 / 45 / 37 | 9.8 / 10.4 / 10.3 | 0 / 0 / 0 |
| satellite | level-by-level | 7,034 / 8,845 / 8,781 | **5,794 / 5,903 / 5,916** | 6,986 / 7,789 / 6,386 | 8.0 / 8.1 / 7.9 | 40 / 29 / 38 | 13.7 / 14.6 / 15.2 | **3 / 2 / 2** |
| satellite | binary-fold | 5,261 / 6,019 / 4,816 | 4,790 / 3,046 / 3,718 | 4,270 / 3,857 / 3,584 | 10.7 / 10.4 / 10.4 | 98 / 73 / 75 | 9.6 / 10.3 / 10.1 | 0 / 0 / 0 |
| rough-links | shipped | 940 / 1,018 / 879 | 1,652 / 2,874 / 1,112 | 1,773 / 1,303 / 1,561 | 4.9 / 4.9 / 4.6 | 62 / 87 / 60 | 8.8 / 9.3 / 9.1 | 0 / 0 / 0 |
| rough-links | level-by-level | 1,512 / 1,547 / 1,281 | 1,543 / 3,130 / 1,661 | 2,060 / 2,139 / 2,086 | 7.8 / 7.8 / 7.6 | 40 / 51 / 32 | 13.9 / 14.3 / 14.5 | 0 / 0 / 0 |
| rough-links | binary-fold | 963 / 1,021 / 884 | 1,183 / 2,583 / 1,111 | 2,234 / 1,234 / 1,261 | 11.6 / 11.1 / 11.6 | 128 / 184 / 124 | 8.6 / 8.9 / 8.9 | 0 / 0 / 0 |
| quiet-radio | shipped | 2,694 / 2,411 / 1,560 | 3,838 / 3,975 / 4,806 | 4,320 / 3,768 / 3,202 | 4.7 / 4.6 / 4.6 | 145 / 98 / 98 | 4.7 / 4.7 / 4.7 | 0 / 0 / 0 |
| quiet-radio | level-by-level | 3,192 / 3,086 / 2,314 | 4,759 / **5,939 / 5,405** | 5,556 / 4,859 / 4,096 | 7.9 / 7.8 / 7.7 | 108 / 88 / 77 | 7.8 / 7.8 / 7.7 | 0 / **1 / 2** |
| quiet-radio | binary-fold | 2,656 / 2,170 / 1,768 | 4,058 / 4,096 / 4,770 | 4,464 / 3,951 / 3,516 | 10.8 / 10.7 / 10.6 | 193 / 171 / 132 | 4.6 / 5.2 / 4.7 | 0 / 0 / 0 |
| thin-uplinks | shipped | 6,451 / 9,274 / 5,811 | 1,698 / 1,728 / 1,549 | 990 / 1,505 / 1,394 | 4.8 / 6.1 / 5.1 | 19 / 18 / 17 | 5.6 / 10.2 / 6.8 | 0 / 0 / 0 |
| thin-uplinks | level-by-level | 9,126 / 8,032 / 7,104 | 2,173 / 2,122 / 2,019 | 1,508 / 1,976 / 2,597 | 8.1 / 8.4 / 8.3 | 11 / 14 / 14 | 9.1 / 12.5 / 10.2 | 0 / 0 / 0 |
| thin-uplinks | binary-fold | 9,965 / 8,602 / 8,378 | 1,771 / 1,824 / 1,493 | 1,024 / 1,573 / 1,445 | 10.4 / 11.5 / 10.8 | 30 / 34 / 34 | 5.1 / 11.4 / 7.3 | 0 / 0 / 0 |

`cascade` has no judged split. Where a node is in many groups, a view is charged with all the node's work
since its previous one, so `dh_max` says little there.

At eff7b90, with the fan-out cut to 7 in `Shape`, as first planned (by hand; not kept), the binary fold gave on `rekey-300` a split of
35 ms and DH of 14.3, at most 36; on `satellite`, 4,831, 5,090 and 6,682 ms, and DH of 8.8, at most 61, with no violation.

`relief-300` again at 11ab415, with no violation or missed message, ranks them the same:

| key tree | wait p99 | split max | heal max | DH mean | DH max | packets a view |
| --- | --- | --- | --- | --- | --- | --- |
| shipped | 512 / 474 / 477 | 1,031 / 993 / 1,030 | 911 / 866 / 886 | 5.0 / 5.0 / 4.9 | 407 / 366 / 368 | 4.4 / 4.6 / 4.7 |
| level-by-level | 804 / 711 / 727 | 1,243 / 1,401 / 1,338 | 1,406 / 1,352 / 1,263 | 9.3 / 9.1 / 9.0 | 208 / 154 / 123 | 7.6 / 7.9 / 7.9 |
| binary-fold | 508 / 469 / 471 | 968 / 992 / 1,028 | 925 / 1,050 / 860 | 16.3 / 15.5 / 15.5 | 777 / 681 / 609 | 4.4 / 4.6 / 4.7 |

On `thin-uplinks` the wait p99 was 4,557 / 8,237 / 5,578, 8,723 / 8,538 / 8,467 and 9,293 / 8,320 / 7,469, in that order.

## Why the shipped one

It was chosen at eff7b90, and is still the best overall.

Level by level about doubles the time of a polite leave, adds half to the wait p99 of `relief-300`, nearly triples that of `cascade`, sends
more packets for a view everywhere, and breaks the deadlines by satellite and by radio. It also needs its members after they have answered: one lost during the build fails the attempt, where
a fold just goes on. It wins one thing, a lower worst case of exchanges (16 against 20 at 300 members), since no parent pays for
each child; its mean is higher.

The binary fold has the shipped tree's rounds, and the same times wherever no packet is lost. Their differences in time
elsewhere go both ways (on `relief-300` the wait p99 differs by at most 7 ms), and three seeds cannot tell them from chance. It does up to four times the exchanges, and misses the bar of 32
at 300 members, even on a narrow tree.

**Wrong guesses.** An arithmetic prototype had put the binary fold's worst case at 21 with fan-out 7; on the real tree, counting
blindings, it is 36. A narrow tree was expected to cost time, and in these two scenarios it did not. So the shipped tree's
case against the binary fold is the count of exchanges alone.

## Were they right?

At 48bd543 both passed the [attacker](../docs/attacker.md)'s tests, with 20 random scenarios, run once with their classes put first.
Of the hunt's seeds 1 to 100, one missed a deadline with all three trees, and one more with level by level; none broke a promise
of safety. Neither has run on real processes or been tested against a hostile member.
