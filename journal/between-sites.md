# Between sites: a star, shared forwarding, or both

*Superseded by [the second timing layer](timing-layer.md): a star and couriers are now one computation (O10). The rule numbers below are those of ebea54a and before.*

**The problem.** Every message must reach every site. A star from the sequencer takes one slow hop,
but the root's uplink carries every copy. Shared forwarding spreads the copies and takes two. Uplinks
run from uncapped down to 500 kbit/s, and nobody tells a node which it has.

**What ships** is a hybrid: a star for up to 20 sites and six for each beyond that (T2), whose parents turn to
[couriers](couriers.md) while their uplink overflows (O10). [`dev/alternatives/spreading`](../dev/alternatives/spreading) keeps the pure forms,
and all else in them is the shipped code. This entry is about the first timing layer, which [has been replaced](timing-layer.md): "shipped" means ebea54a,
on which the commands below build and run every design. `./harrow test` no longer tests the pure forms.

- `star` hangs every site from the root, and has no couriers.
- `shared` always takes two hops, dealt evenly, with a fan-out near the square root of the sites (3 for 10 or 12 sites, 6 for 40). It has no couriers either.
- `couriers` has the shipped tree, and every parent of three or more far children always uses couriers.

## The numbers

```sh
dev/alternatives/compare /tmp/designs relief-300 cascade merge-storm satellite rough-links quiet-radio thin-uplinks \
  --designs shipped star shared couriers
```

On sim at 1356345 (with the alternatives as they came with this table), at full load. A cell is seeds 1 / 2 / 3, and designs that share a row gave the same figures. Times are in ms, "never" is a
percentile or deadline not reached before the run ended, and a bold figure misses a bar. The uplink figures are the worst capped uplink's mean and drops.
Messages were missed only in `thin-uplinks`: 4,314 to 4,486 by the star and 3,054 to 3,234 by `shared`, of about 5,400.

| scenario | design | wait p99 | calm wait p50 | split max | heal max | uplink kbit/s | dropped % | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| relief-300 | shipped, star | 500 / 455 / 463 | 253 / 252 / 247 | 1,001 / 1,004 / 988 | 960 / 897 / 848 | - | - | 0 / 0 / 0 |
| relief-300 | shared | 754 / 690 / 710 | **434 / 400 / 384** | 1,211 / 1,172 / 1,173 | 1,302 / 1,207 / 1,139 | - | - | 0 / 0 / 0 |
| relief-300 | couriers | 1,050 / 969 / 971 | **362 / 358** / 331 | 1,173 / 1,181 / 1,168 | 997 / 1,118 / 984 | - | - | 0 / 0 / 0 |
| cascade | shipped, star | 1,089 / 984 / 1,035 | 236 / 236 / 237 | - | 358 / 232 / 230 | - | - | 0 / 0 / 0 |
| cascade | shared | 1,723 / 1,452 / 1,584 | 420 / 431 / 427 | - | 433 / 532 / 439 | - | - | 0 / 0 / 0 |
| cascade | couriers | 1,909 / 2,024 / 2,030 | 475 / 473 / 481 | - | 501 / 503 / 462 | - | - | 0 / 0 / 0 |
| merge-storm | shipped | 1,664 / 1,827 / 1,626 | 562 / 528 / 506 | 3,572 / 3,276 / 3,244 | 4,318 / 4,372 / 3,951 | 970 / 782 / 800 | 0.0 / 0.0 / 0.0 | 0 / 0 / 0 |
| merge-storm | star | 2,451 / 1,821 / 1,720 | 528 / 428 / 372 | 3,264 / 3,402 / 3,167 | 4,428 / 4,768 / 3,701 | 1,061 / 937 / 725 | **5.3** / 0.5 / 0.3 | 0 / 0 / 0 |
| merge-storm | shared | 2,112 / 1,614 / 1,712 | 557 / 542 / 529 | 3,160 / 3,122 / 3,138 | **8,627** / 4,761 / 4,285 | 829 / 690 / 783 | 0.1 / 0.0 / 0.0 | 0 / 0 / 0 |
| merge-storm | couriers | 2,486 / 2,376 / 2,389 | 812 / 727 / 670 | 3,581 / 3,164 / 3,154 | 4,525 / 3,995 / 4,679 | 527 / 503 / 441 | 0.0 / 0.0 / 0.0 | 0 / 0 / 0 |
| satellite | shipped | 4,851 / 6,042 / 4,426 | 1,861 / 1,982 / 1,573 | 3,776 / 3,077 / 3,001 | 4,632 / 3,904 / 3,296 | 494 / 401 / 507 | 0.3 / 1.3 / 0.8 | 0 / 0 / 0 |
| satellite | star | 4,163 / 9,178 / 4,435 | 1,595 / 1,723 / 1,424 | 3,426 / 3,314 / 3,084 | 4,315 / 4,021 / 3,296 | 616 / 618 / 604 | 0.3 / 2.4 / 0.6 | 0 / 0 / 0 |
| satellite | shared | 5,245 / 6,474 / 5,696 | 2,581 / 2,611 / 2,605 | 4,506 / 4,482 / 4,435 | 4,674 / 5,142 / 4,800 | 367 / 349 / 390 | 0.2 / 0.0 / 0.1 | 0 / 0 / 0 |
| satellite | couriers | 5,603 / 5,501 / 5,219 | 2,456 / 2,474 / 2,403 | 3,392 / 3,212 / 3,536 | 3,628 / 4,224 / 4,475 | 342 / 367 / 365 | 0.3 / 0.0 / 0.0 | 0 / 0 / 0 |
| rough-links | shipped, star, shared | 940 / 1,018 / 879 | 248 / 368 / 229 | 1,652 / 2,874 / 1,112 | 1,773 / 1,303 / 1,561 | - | - | 0 / 0 / 0 |
| rough-links | couriers | 2,062 / 1,878 / 1,806 | 525 / 586 / 508 | 2,028 / 3,868 / 1,384 | 1,456 / 1,623 / 1,303 | - | - | 0 / 0 / 0 |
| quiet-radio | shipped, star | 2,694 / 2,411 / 1,560 | 518 / 687 / 716 | 3,838 / 3,975 / 4,806 | 4,320 / 3,768 / 3,202 | 47 / **53** / 39 | 4.7 / 4.3 / 4.2 | 0 / 0 / 0 |
| quiet-radio | shared | 3,240 / 2,910 / 1,915 | 870 / 875 / 858 | 4,002 / 3,681 / 4,457 | 4,882 / 4,805 / 4,023 | 36 / 35 / 37 | 6.6 / 3.6 / 2.8 | 0 / 0 / 0 |
| quiet-radio | couriers | 3,226 / 2,821 / 2,632 | 646 / 688 / 725 | 4,016 / 4,298 / 4,524 | 4,597 / 3,446 / 2,863 | 45 / **56** / 41 | 4.8 / 3.0 / 1.1 | 0 / 0 / 0 |
| thin-uplinks | shipped | 6,451 / 9,274 / 5,811 | 1,549 / 3,443 / 1,296 | 1,698 / 1,728 / 1,549 | 990 / 1,505 / 1,394 | 330 / 311 / 334 | 1.0 / 3.2 / 2.8 | 0 / 0 / 0 |
| thin-uplinks | star | never | never | 2,915 / **10,321** / 2,804 | **never** | 447 / 384 / 464 | 27.0 / 30.8 / 27.4 | **3,669 / 2,352 / 939** |
| thin-uplinks | shared | never | 22,285 / 33,203 / 21,197 | 4,504 / 3,123 / 3,116 | 4,416 / 4,448 / **11,307** | 389 / 387 / 387 | 5.6 / 9.1 / 7.5 | **2,726 / 2,984 / 2,722** |
| thin-uplinks | couriers | 24,858 / 8,134 / 2,963 | 990 / 973 / 858 | **9,789** / 1,742 / 2,218 | 2,082 / 2,020 / 1,090 | 381 / 350 / 379 | 0.4 / 2.6 / 0.1 | **1** / 0 / 0 |

**What ships is still the best overall.** It alone broke no promise in any run, and none has a shorter wait p99 on `relief-300`.

- **Uncapped, it is the star**, figure for figure. Always sharing multiplies the wait p99 by 1.5 as a tree and by 2 with couriers, and both miss the bar on the calm wait.
- **On thin uplinks only couriers carry the load.** Always on, they have the better median there, 0.9 to 1.0 s against 1.3 to 3.4, but one seed had a late split.
- **It is not the best everywhere.** The star's median is 30 to 270 ms lower on `satellite` and `merge-storm`, at the price of more drops and a worse
  p99 on its bad seed. On `quiet-radio` only `shared` keeps the worst uplink under 50 kbit/s on all three seeds.

### Two of them again, at 11ab415

| scenario | design | wait p99 | calm wait p50 | split max | heal max | missed | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| relief-300 | shipped, star | 512 / 474 / 477 | 253 / 252 / 247 | 1,031 / 993 / 1,030 | 911 / 866 / 886 | 0 / 0 / 0 | 0 / 0 / 0 |
| relief-300 | shared | 774 / 703 / 725 | **434 / 402 / 384** | 1,244 / 1,332 / 1,171 | 1,132 / 1,154 / 1,082 | 0 / 0 / 0 | 0 / 0 / 0 |
| relief-300 | couriers | 1,046 / 991 / 1,022 | **362 / 358** / 330 | 1,270 / 1,207 / 1,420 | 983 / 1,070 / 1,004 | 0 / 0 / 0 | 0 / 0 / 0 |
| thin-uplinks | shipped | 4,557 / 8,237 / 5,578 | 1,022 / 2,454 / 1,151 | 1,479 / 2,112 / 3,092 | 884 / 1,435 / 1,001 | 0 / 0 / 0 | 0 / 0 / 0 |
| thin-uplinks | star | never | never | **never / 8,430 / 5,362** | **14,015 / never / never** | 4,523 / 4,560 / 3,531 | **3,925 / 2,007 / 3,534** |
| thin-uplinks | shared | never | 19,507 / 32,922 / 20,582 | 3,718 / 3,943 / **6,108** | 4,552 / 4,669 / 3,419 | 2,945 / 3,184 / 2,878 | **2,685 / 2,887 / 2,614** |
| thin-uplinks | couriers | 4,016 / 6,355 / 6,397 | 902 / 951 / 939 | 1,472 / 2,186 / 1,554 | 1,626 / 1,397 / 2,712 | 0 / 0 / 0 | 0 / 0 / 0 |

One thing changed: couriers that are always on now keep every promise on `thin-uplinks`, with a lower median than what ships and a like p99. They still double the wait p99 of `relief-300`.

## Before couriers

In the rest of this entry "shipped" and "the hybrid" mean an earlier design, whose tree narrowed, down to a fan-out of two, once an uplink stayed full.

`dev/alternatives/spreading/compare DIR` at 8b7ce76, on `sim` only. Each cell is seed 1 / seed 2. Times are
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

### What they said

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

### What failed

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

The scenario has since been put back to its 60 messages a second, at which it fails. Loads in the table of 8b7ce76 are
of that file; elsewhere in this entry the scenario without a load means 36 a second, and `--load 1.67` means 60.
