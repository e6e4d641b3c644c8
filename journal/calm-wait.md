# What a calm wait is made of

**The question.** In `storm-4000` a typical message waits 530 to 580 ms, against a limit of 160. The simulator gives 350 at the same mean load.
Is the rest loss repair, rests between batches, or shortcuts that were withdrawn? Only the real machines show it.

**The method.** In one run on 1,000 machines every node counted its packets by kind, and parents timed each child's acknowledgement of one message in 1,024. The figures are from 15 calm seconds.

## Where it goes

| from a delivery until this subtree has acknowledged it, ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| a leaf on the same machine, which is 30 to 40% busy | 17 | 33 | 56 |
| 60 to 70% busy | 37 | 76 | 161 |
| 70 to 80% busy | 78 | 146 | 246 |
| a valley, at its head | 91 | 185 | 429 |
| a headquarters, at its head | 128 | 227 | 644 |
| a convoy, at the root; its link takes 160 | 257 | 372 | 675 |
| a whole group of five sites with shortcuts, at the root | 295 | 440 | 601 |

**A wait is the maximum over some thirty machines, so the median message meets the worst tenth of them.** Those were 60 to 80% busy, and their leaves rested 30 to 80 ms where others rested 20.
[The collector's pauses](collector-pauses.md) add to it in the same way. The simulator's machines are too alike to show either.

- **Loss repair is small.** Nine in ten messages between sites had a second copy. With no copies at all, the simulated p99 rose only from 698 to 767 ms, and the median did not rise.
- **No uplink was taken for congested.** That was our first suspect, since one false alarm would limit a site for two minutes.
- **Shortcuts** proved 59% of messages, in 259 ms from their delivery. A quarter came from the root's site and need none, 9% were beaten by the tree, and 7% had none.
  In the first 20 s a third had none, because heads that were strained at the start withdraw them for 10 s.

| packets a second | a machine's first node | its other nodes |
| --- | --- | --- |
| with new chunks, within the site; between sites | 762; 87 | 128; 3 |
| only second copies or repairs | 57 | 2 |
| only acknowledgements, within the site; between sites | 72; 33 | 10; 1 |
| shortcuts' sums, and beats between sites | 55 | 3 |
| beats and probes within the site | 2 | 0.3 |

In the simulator about four fifths of the fourth row are sums. So beats are about 1% of all packets, and a node's 149 peers cost next to nothing while they are not edges of a tree.
The directory's frames were not counted apart. Between sites, three packets in five bring no new chunk.

## What each change gained

The simulated networks have 176 nodes in 28 sites, or 216 in seven, with stalls, and one run for each figure. For these runs a packet cost a fifth of the usual price within a machine, 2.2 times it within a site, and three times between sites.

| change, by itself | wait p50, p99 in ms | packets a node; of those between sites | cores busy, % |
| --- | --- | --- | --- |
| **Copies wait 40 ms for company** on any machine over 30% busy (L4). Before | 360, 596 | 316; 169 | 52 |
| after | 353, 594 | 294; 142 | 52 |
| and they ride in acknowledgements and beats | 355, 595 | 296; 144 | 52 |
| **The clock stretches from 75% busy,** and not from 65 (L14). Seven sites, before | 466, 713 | 234 | 65 |
| after, with the copies' change | 421, 650 | 246 | 66 |
| 28 sites, before | 442, 843 | 263 | 63 |
| after, with the copies' change | 401, 729 | 265 | 64 |

Riding saves no packets. It is kept because each bare packet put a copy off by its whole delay, so frequent beats could keep it from ever leaving.
At first every copy rode, and on a thin link a send then waited too long behind another group's bulk (`SharedLinkTest`, which passed 40 draws without riding). Now only those ride that wait for company, on an uplink with no limit.

**Real machines gained far less from the clock, and paid more.** `storm-quarter` ran once with a bolder law, which stretched from 80%, switched on and off every 10 s.

| calm seconds of that run | old | bolder |
| --- | --- | --- |
| a site's acknowledgement: p50, p90 | 85, 199 | 79, 182 |
| a whole group's: p50, p75 | 315, 420 | 307, 391 |
| the mean machine; the busiest tenth, % busy | 46; 66 | 48; 73 |

So we were half wrong: rests do save a busy machine's time, and much of its delay is no rest. It is a wait for a core of which the tunnels and the host take half.
The start, the cut and the restart of that run all fell under the bolder law, and its wait p99 was 1,752 ms. The milder law was kept on that evidence, and was not timed by itself on machines.

**It may cost overloaded sites.** Under three seeds the simulated `hot-valley` had a p99 of 1.7, 8.0 and 26 s with the old law, and 1.6, 12.8 and 24 with the bolder.

## What gained nothing

- **A steeper price above the higher threshold,** to meet the old law on a full machine. The level then swings, as `BatchClockTest` showed.
- **Rounds of 50 ms for 100** (O20): p50 389 for 401, with 7% more packets and the same p99.
- **Acknowledgements that wait 50 ms for 20:** 2% fewer packets, and every suspicion would come 30 ms later.

## The native node's memory

`relief-300`'s largest node had grown from about 60 MB to 73 to 85. Of a node's resident memory 44 MB are the program's file, which a machine's nodes share. A new build shows 35 until the kernel has put its code in huge pages.
Among 48 nodes through a split, the largest had 25 MB of its own. With 12 MB kept mapped for 24, and a young generation of the least size outside floods, it had 21.
That sizing was then replaced, since [short pauses](collector-pauses.md) matter more.
Holding back the collector's own rule until a flood had lasted did not work: it stops asking for more when no growth has helped, and a flood cost a fifth more.
