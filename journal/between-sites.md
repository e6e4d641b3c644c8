# Between sites: a star, shared forwarding, or both

**The problem.** Every message must reach every site. A star from the sequencer takes one slow hop,
but the root's uplink carries every copy. Shared forwarding spreads the copies and takes two. Uplinks
run from uncapped down to 500 kbit/s, and nobody tells a node which it has.

**What ships** is a hybrid (T2, T10): a star for up to 20 sites, six for each beyond that, and fewer,
down to two, once an uplink stays full. [`alternatives/spreading`](../alternatives/spreading) keeps the pure
forms. `star` hangs every site from the root. `shared` always takes two hops, dealt evenly, with a
fan-out near the square root of the sites (3 for 10 or 12 sites, 6 for 40). Neither narrows, and all
else is the shipped code.

## The numbers

`alternatives/spreading/compare DIR` at 8b7ce76, on `sim` only. Each cell is seed 1 / seed 2. Times are
in ms, and "never" is a percentile or deadline not reached before the run ended. The uplink figures
are the worst capped uplink's mean and drops. Every violation is a late view or a send that had no
outcome when the run ended.

| scenario, load | design | wait p50 | wait p99 | calm wait p50 | split max | heal max | uplink kbit/s | dropped % | missed | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-uplinks, 0.6 | shipped | 2,851 / 37,683 | 9,856 / never | 4,246 / 19,738 | 2,098 / 5,582 | 2,522 / 4,525 | 362 / 318 | 7.7 / 12.3 | 0 / 1,328 | 0 / 1,329 |
| thin-uplinks, 0.6 | star | never / never | never / never | never / never | 4,012 / 6,491 | never / never | 444 / 366 | 20.4 / 18.2 | 2,544 / 2,433 | 659 / 2,437 |
| thin-uplinks, 0.6 | shared | 9,030 / 10,144 | never / never | 6,861 / 5,315 | 2,707 / 2,929 | 16,174 / 3,142 | 411 / 398 | 6.0 / 7.1 | 550 / 818 | 551 / 104 |
| thin-uplinks, 1 | shipped | never / never | never / never | 18,816 / 21,542 | 3,966 / 4,793 | 2,554 / 7,278 | 374 / 344 | 5.8 / 9.3 | 2,721 / 3,238 | 2,618 / 2,906 |
| thin-uplinks, 1 | star | never / never | never / never | never / never | 7,066 / never | 30,613 / never | 428 / 399 | 19.0 / 19.7 | 4,478 / 4,333 | 1,100 / 1,615 |
| thin-uplinks, 1 | shared | never / never | never / never | 22,490 / 33,306 | 3,468 / 4,781 | 9,221 / 3,098 | 374 / 374 | 6.2 / 7.0 | 3,364 / 3,240 | 3,128 / 2,966 |
| satellite, 1 | shipped | 1,896 / 1,990 | 6,688 / 10,438 | 1,760 / 1,829 | 5,721 / 6,133 | 5,617 / 5,341 | 509 / 519 | 0.1 / 1.2 | 0 / 0 | 3 / 1 |
| satellite, 1 | star | 1,870 / 2,024 | 4,240 / 8,474 | 1,806 / 1,954 | 4,058 / 3,550 | 4,474 / 4,926 | 629 / 613 | 0.3 / 3.0 | 0 / 0 | 0 / 0 |
| satellite, 1 | shared | 2,573 / 2,598 | 5,706 / 6,243 | 2,560 / 2,579 | 4,844 / 4,543 | 5,946 / 6,000 | 384 / 375 | 0.1 / 0.0 | 0 / 0 | 0 / 0 |
| merge-storm, 1 | shipped | 418 / 338 | 1,659 / 1,596 | 546 / 519 | 3,320 / 3,322 | 4,068 / 4,250 | 1,009 / 843 | 0.1 / 0.1 | 0 / 0 | 0 / 0 |
| merge-storm, 1 | star | 435 / 370 | 2,918 / 2,186 | 542 / 440 | 3,695 / 3,851 | 4,719 / 4,366 | 1,075 / 937 | 7.6 / 2.2 | 0 / 0 | 0 / 0 |
| merge-storm, 1 | shared | 500 / 491 | 1,592 / 1,452 | 542 / 527 | 3,311 / 3,240 | 4,409 / 4,917 | 866 / 726 | 0.0 / 0.0 | 0 / 0 | 0 / 0 |
| relief-300, 0.1 | shipped | 213 / 212 | 573 / 523 | 213 / 212 | 2,950 / 2,920 | 1,028 / 949 | - / - | - / - | 0 / 0 | 0 / 0 |
| relief-300, 0.1 | star | 213 / 212 | 573 / 523 | 213 / 212 | 2,950 / 2,920 | 1,028 / 949 | - / - | - / - | 0 / 0 | 0 / 0 |
| relief-300, 0.1 | shared | 393 / 325 | 862 / 751 | 392 / 325 | 2,946 / 3,274 | 1,166 / 1,380 | - / - | - / - | 0 / 0 | 0 / 0 |
| cascade, 1 | shipped | 223 / 223 | 1,007 / 1,040 | 220 / 220 | - / - | 234 / 323 | - / - | - / - | 0 / 0 | 0 / 0 |
| cascade, 1 | star | 223 / 223 | 1,007 / 1,040 | 220 / 220 | - / - | 234 / 323 | - / - | - / - | 0 / 0 | 0 / 0 |
| cascade, 1 | shared | 417 / 423 | 1,410 / 1,283 | 405 / 416 | - / - | 369 / 425 | - / - | - / - | 0 / 0 | 0 / 0 |

## What they say

- **Uncapped, the star wins.** The hybrid is the star there, figure for figure. The second hop adds
  110 to 200 ms to a calm wait of about 215.
- **With 40 sites, sharing wins, by less than was guessed.** The design expected the star to overflow
  in `merge-storm` and sharing to use 12% of an uplink. The star drops 2 to 8% and its p99 is 1.4 to 1.8
  times the hybrid's, but it keeps every promise. Sharing's worst uplink averages 726 to 866 kbit/s.
- **On thin uplinks only narrowing works, and not always.** The star misses three messages in four. A
  fan-out of three still misses 17 to 25%. The hybrid missed none on six seeds of seven (1 to 6, and 11),
  with calm waits of 3 to 6 s, and collapsed on seed 2.
- **On `satellite` the numbers do not favour the hybrid.** Over seeds 1 to 6, a split was late on two
  seeds with the hybrid, two with the star and three with sharing. The hybrid's median is the star's,
  700 ms or so better than sharing's. On seeds 1 and 2 it alone was late, and had the worst p99.

So the hybrid ships because it equals the star where uplinks are ample, about equals sharing among many
sites, and is the only one that carried `thin-uplinks` at all. It is not the best everywhere.

## What failed

The first star collapsed on `thin-uplinks`: 4,600 of 5,380 messages missed at 60 a second. Narrowing alone
did not cure it. It also took one pacer for all far links (L10), a sequencer's backlog bounded in time
(O8), frames of 2 KB rather than 32 KB, since each hop stores and forwards, and dealing sites evenly.

The scenario was then made easier: from 60 messages a second, where one copy fills 41% of an uplink, to 36
(25%), because a fan-out of two cannot carry 41% with headers and submissions. **The original rate still
fails.** It is `--load 1.67` above: the hybrid misses 50 to 59% of the messages. The deadlines are promised
while one copy fills less than half, so this rate is inside the promise, and they do not hold reliably.

The hybrid at three commits, between which the repair of trees changed:

| | 77f9ba2, seeds 1, 2 | 8b7ce76 | 98af86f |
| --- | --- | --- | --- |
| `thin-uplinks`, missed | none | 1,328 on seed 2 of 1 to 6 | 107 on seed 4 of 1 to 6 |
| at `--load 1.67`, missed of about 5,500 | 2,690 / 3,818 | 2,721 / 3,238 | 2,888 / 3,711 |
| at `--load 1.67`, deadlines | seed 2: a heal of 11.4 s | held on both | seed 2: a split of 7.7 s |
| `satellite`, deadlines | late on both | late on seeds 1, 2 of 1 to 6 | held on 1 to 6 |

A failure that moves from seed to seed means that even 25% is at the edge of what Harrow carries.

The scenario has since been put back to its 60 messages a second, at which it fails. Loads in the first table are
of that file; elsewhere in this entry the scenario without a load means 36 a second, and `--load 1.67` means 60.


Narrowing has since been replaced by [couriers](couriers.md), which carry the full rate. "Shipped" and "the hybrid" above mean narrowing.
