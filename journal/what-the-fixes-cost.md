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

## Since 9671f14

`relief-300` has not been timed again. The costs that were seen one by one:

- **A link starts slowly** (B94). A site's first 64 KiB takes 1.2 to 1.7 s at 150 ms, not 0.3. Of a stream that begins at 500 kB/s over 600 ms, about 1,300 sends of 10,000 are refused, against 126.
- **A long message takes more round trips on an idle long path** (B27, B94). If its sender leaves straight after it, its outcome is `partial` or `unknown` more often.
- **A start waits for its given peers** (B140), by up to 1.65 s if one is off, and its groups wait with it.
- **After a merge that was broken off,** the next join or heal takes 2.5 s longer (B49).
- **`unknown` comes a round trip later** (B19), and a leave during which another member restarts is not confirmed (B52).
- **Two marginal splits are late more often** (B169), one of them since B62's fix.
- **A split group dials more** (B61): about 4.5 kB/s from a side of ten.

Under 20 draws each, 81 of the regression scenarios failed 73 runs of 1,620 at 8adb80f3, and 78 before these fixes, by the same judge.

## Since 264e6764

`relief-300` on real processes, in turn, on a 32-core machine that ran nothing else. No run is left out, and none broke a promise, missed a message or left a member out.

| runs 1, 2, 3 | 823493d | 43bf36d2 |
| --- | --- | --- |
| wait p50, ms | 268, 264, 263 | 272, 270, 271 |
| wait p99, ms | 906, 793, 758 | 1,089, 1,045, 1,144 |
| calm wait p99, ms | 579, 518, 488 | 848, 765, 1,002 |
| slowest split, ms | 2,297, 2,215, 1,943 | 1,936, 1,866, 1,919 |
| slowest heal, ms | 1,122, 938, 969 | 1,322, 1,262, 1,299 |
| cores for a node | 0.055, 0.051, 0.049 | 0.061, 0.058, 0.059 |
| largest node, MB | 82, 82, 83 | 91, 91, 89 |
| peers of a node | 54, 54, 52 | 88, 87, 87 |

So the wait's p99 is 37% longer, and a node takes 16% more processor time. The cause was not traced. The newer code filled the machine for two seconds of each run, which may be a part of it, and the host disturbed the first run of the older.

Each page has its own figures. The costs that a user is likeliest to meet:

- **A root that restarts within a second or two causes two views,** one without it and one with it (B186), and a joiner that becomes the root waits 350 ms longer (B195).
- **A start no longer holds its groups** (B171), and joins a round trip later.
- **`bulk` yields to another group's `normal`** (B68), and can wait for as long as that floods the link. A flood gets about 5% less through.
- **After a join, a fast stream starts slowly again** (B176): 200 kB/s at 600 ms waited 4.0 s, not 1.8.
- **A leave after a burst drains for longer** (B94). On 96 to 160 kbit/s the others' key came after 4.3 s on average, not 3.4.
- **A device that is gone for good stays `missing`** through restarts of the others, until it is revoked (B154).
- **The library's `send` waits for room** where it was refused (B199). A bridge takes up to 29 MB more (B185, B188, B198), and up to 20 s longer to stop (B174, B185).

On the simulator, `survey --first 9000 -n 84` had 2 networks failing and 4 with a reachable member left out, both at c79f9c35 and at 7424e042. The stretch's p50 and p95 went from 1.33 and 6.03 to 1.24 and 3.80.
The failures are splits of 5.05 to 5.55 s at round trips near 600 ms.

## Since bc8af65f

`relief-300` on real processes, in turn, on a 32-core machine that ran nothing else. No run is left out, and none broke a promise, missed a message or left a member out.

| runs 1, 2, 3 | 823493d | 139d1704 |
| --- | --- | --- |
| wait p50, ms | 282, 274, 264 | 270, 269, 272 |
| wait p99, ms | 1,124, 882, 813 | 1,057, 970, 955 |
| calm wait p99, ms | 902, 656, 555 | 743, 642, 630 |
| slowest split, ms | 2,791, 1,717, 2,280 | 2,067, 2,489, 1,956 |
| slowest heal, ms | 951, 1,185, 1,010 | 1,296, 2,179, 1,315 |
| cores for a node | 0.049, 0.049, 0.048 | 0.057, 0.054, 0.057 |
| largest node, MB | 82, 83, 83 | 89, 92, 89 |
| peers of a node | 55, 54, 54 | 88, 86, 86 |

By the medians, the wait's p99 is 10% longer and the slowest heal 30%, and a node takes 16% more processor time. The host disturbed the older code's first run, and its second a little, which flatters the newer.

On the simulator, under seeds that had not been run before:

| | 823493d, on other seeds | 3e4eee6b and f73c3bd1 | the aim |
| --- | --- | --- | --- |
| 400 networks: failing | 9 to 12 | **6** | 2 |
| with a reachable member left out | about 62 | 12 | 20 |
| 200 rough networks: failing | 9 to 17 | 1 | 4 |
| with a reachable member left out | not noted | 2 | |

All seven failures are late views, or leaves that such a view left unconfirmed ([B75](bugs/B75-green-by-luck.md)). The stretch's p50 and p95 are 1.25 and 5.2, and 1.18 and 3.9 on the rough ones.
Among 70 other rough networks at bc8af65f one left messages unconfirmed, and that cause is not mended ([B70](bugs/B70-own-congestion.md)).

The costs that a user is likeliest to meet:

- **A burst just after a change of view starts slowly** (B94), so more of what is sent just before a leave or a crash ends `unknown` (B193).
- **A start waits at every address of a `--peer` name,** and for a name that is slow to resolve: up to 2 s more (B227, B242).
- **While a device is missing, each join costs up to 2 kB an edge** (B236).
- **A stop's leaves get 4.5 s, not 5** (B217). A bridge may take 15 s to stop (B215), and 8 MiB more (B188). A node needs `awk` to stop well (B111).
- **A wait in the network does not count towards a Message Expiry** (B248).

## Formats

- **The wire is version 6,** and talks to none before it; each names the other. Version 6 adds tellers to `Missing` (B154), `Ended` (B236), a set of members to `Call` (B64), and a second address to a contact (B232). Version 5 has `Missing` (B154), disputes and vouchers (B50), and dates in messages (B131).
  Version 4 has lanes (B67), pieces (B27), more in `Report` and `Call` (B104, B160), `Twin` (B91), the way in a claim (B116) and a countersigned cookie (B117).
  Version 3 brought a third lane (B37), tags and proofs (B36), introductions (B56), a local address in contacts (B59),
  notices of a lost session (B58), a local broadcast (B60), and more in `Gone` and `Released` (B64, B138). Upgrade all nodes together.
- **Bridges** put other envelopes around retained values (B6, B127, B131, B188, B248, B249). Upgrade a group's bridges together. One that listens beyond loopback needs `--password-file` or `--allow-anonymous` (B46).
- **The socket** has `sure_date_ms` in a `message`, and the library's `Event.Message` one more component (B248).
- **Credentials.** Each issue of a name is a new generation (B42). Old credentials and state directories still work. A node keeps a second copy of the revocations beside its credentials (B140), and its service needs `KillMode=process` (B111).

## Since 7f75c2a6

The commits ran in turn, three times each, on a 32-core machine that ran nothing else. No run is left out. [performance.md](../docs/performance.md) has the whole table of `relief-300`, in which no run broke a promise.

| | 7f75c2a6 | with the fixes | at |
| --- | --- | --- | --- |
| `relief-300`, wait p99, ms | 731, 686, 675 | 1,912, 1,372, 1,643 | 5e3811e3 |
| plain sends of 256 bytes a second (`rates.py --only socket`) | 79,459, 82,055, 80,868 | 67,430, 76,085, 78,386 | 5e3811e3 |
| kept sends of 200 bytes a second (`store-costs kept`) | 4,553, 3,255, 3,828 | 4,237, 3,526, 4,270 | 3d9d4dcc |
| one kept send until it is `stable`, ms | 2.2, 2.3, 2.3 | 2.8, 2.8, 2.8 | 3d9d4dcc |

So the p99 has more than doubled, and a split takes twice as long. Most of that was B873's shorter drill, and is [traced and mended](bugs/B1080-first-starts-left-cold.md). B302 accounts for about 0.25 s of a split.

`store-costs kept` was timed again at 7323ad43, in the same way. The rate of plain sends was not.

| | 7f75c2a6 | 7323ad43 |
| --- | --- | --- |
| kept sends of 200 bytes a second | 3,942, 3,392, 3,547 | 3,391, 3,265, 3,454 |
| one kept send until it is `stable`, ms | 2.5, 2.6, 2.4 | 3.4, 3.3, 3.1 |
| one plain send until it is `stable`, ms | 0.8, 0.8, 0.9 | 0.8, 0.8, 0.9 |
| 100 MiB until it is on all disks, s | 11, 12, 11 | 16, 14, 13 |
