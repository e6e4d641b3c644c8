# A soak of 30 minutes

```sh
security/soak/soak --out /tmp/soak      # --minutes 2 to try it
```

Sixteen real nodes at four sites run [a scenario](../../security/soak/soak.toml) of 200 messages a second in five groups, with random
faults. Eight are never killed. Each of those is sampled 30 times, or the soak fails. At the end all its writable memory is read through `/proc`, garbage, native memory
and stacks included, and searched for every secret that its key trees ever made (leaves, exchanges, shares, subtree secrets and views' keys) and for every
link key that it has erased. A Java agent writes those down as they are made. The current message keys must be found, which shows that the search works.
Only whole secrets are looked for, not a cipher's expanded key. With the agent, a node runs without its ahead-of-time cache.

## Raw memory, in two minutes

At ebea54a this search found 9 to 37 old secrets in each node, of which about 6 were the drill's, which protect nothing and are now left out.
With secrets [off the heap](../keys-in-memory.md) it found none. The full 30 minutes have not been run with it yet.

| node | view keys made | tree secrets made | link keys erased | current keys found | other secrets found |
| --- | --- | --- | --- | --- | --- |
| base-0.0 | 32 | 854 | 621 | 3 of 3 | 0 |
| base-0.1 | 53 | 1130 | 593 | 5 of 5 | 0 |
| base-0.2 | 25 | 530 | 422 | 2 of 2 | 0 |
| base-0.3 | 32 | 753 | 491 | 3 of 3 | 0 |
| base-1.0 | 49 | 1184 | 558 | 4 of 4 | 0 |
| base-1.1 | 38 | 716 | 425 | 3 of 3 | 0 |
| base-1.2 | 15 | 612 | 495 | 1 of 1 | 0 |
| base-1.3 | 47 | 920 | 530 | 4 of 4 | 0 |

The runs below searched only a dump of live objects, and so could not have found those secrets.

## At commit e8de64d

**It passed: no promise was broken, resources stayed flat, and no old secret remained.** Of 359,956 messages 0 were missed, and
3,094,095 deliveries were checked, with 0 needless views. The slowest of 426 splits took 1,983 ms, and of 200 heals 1,707 ms.
The secrets include those of [the drill](../warm-start.md). It also passed at b7292d7, 11ab415, c999e9b, 7d71b15 and 2124e6a, where the slowest split took up to 2,720 ms.

| node | live_kb, first and last third | rss_kb, first and last third | threads, first and last third | descriptors, first and last third |
| --- | --- | --- | --- | --- |
| base-0.0 | 4019, 4059 | 79408, 81576 | 14, 14 | 18, 18 |
| base-0.1 | 4056, 4060 | 79512, 81564 | 14, 14 | 18, 18 |
| base-0.2 | 3977, 4012 | 81776, 81784 | 14, 14 | 18, 18 |
| base-0.3 | 4017, 4023 | 81588, 81720 | 14, 14 | 18, 18 |
| base-1.0 | 4068, 4076 | 81976, 81988 | 14, 14 | 18, 18 |
| base-1.1 | 3997, 4013 | 81712, 81752 | 14, 14 | 18, 18 |
| base-1.2 | 3933, 3971 | 81836, 81840 | 14, 14 | 18, 18 |
| base-1.3 | 4002, 4061 | 81880, 81884 | 14, 14 | 18, 18 |

| node | view keys made | secrets made | current keys found | other secrets found |
| --- | --- | --- | --- | --- |
| base-0.0 | 881 | 19872 | 3 of 3 | 0 |
| base-0.1 | 1389 | 26422 | 5 of 5 | 0 |
| base-0.2 | 649 | 13540 | 2 of 2 | 0 |
| base-0.3 | 875 | 17575 | 3 of 3 | 0 |
| base-1.0 | 1164 | 23019 | 4 of 4 | 0 |
| base-1.1 | 912 | 15334 | 3 of 3 | 0 |
| base-1.2 | 386 | 12962 | 1 of 1 | 0 |
| base-1.3 | 1175 | 19962 | 4 of 4 | 0 |

## Earlier runs

It passed at 1633dc0 too. **The first two runs failed**, on deadlines alone, while other work took 20 to 25 of the machine's 32 cores. Resources were flat and no old secret remained in either.

- At eff7b90, 25 deadlines were missed. Starved processes are the likely cause, but that was not shown.
- At 268effd, one was. Its slowest heals took 8.3 s, the length of a roll call's time limit; two bugs that left a member waiting out that limit were fixed afterwards.
