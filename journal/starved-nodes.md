# Starved nodes: a site that restarts on slow cores

**The problem.** After [busy parents](busy-parents.md) were mended, the simulator still failed `storm-1000` wherever a site restarted under traffic.
[`site-restart`](results/busy-parents/site-restart.toml) healed in 16.6 s with ten needless views, on cores that were 56% busy. `slow-restart` failed under every seed.

## The roofline

Four cold nodes and their four compilers share a core that is 1.3 times slower than the middle. So a node does 95 ms of a middling core's work in each second, and its first 150 ms cost threefold.
In the 10 s of a heal it can do 650 ms. By [the prices](simulated-machines.md), to be in 20 groups takes:

| | ms |
| --- | --- |
| 35 handshakes | 30 |
| greetings, calls and installs: 400 packets | 35 |
| two views of each group, at eight exchanges | 50 |
| pair keys, which acknowledgements wait for and views do not | 15 here, and 90 among 1,000 nodes |
| registrations, which nothing waits for | 130 |
| 700 messages a second in full packets, as a leaf | 46 in each second |

So the views take under 4 s if they come first. But at threefold cost the messages alone need 1.4 s of every second. Once they flow, each cycle is longer than the last.
The node in fact got 750 packets a second for 170 packets' worth of bytes, and its cycles took one to three seconds.

## What each change gave

They are in the order in which they were made, and each row includes those above it. All runs are of `site-restart` with `one-core.toml` and a `lead_s` of 20.
The seeds differ, since each round kept the worst of the last.

| | slowest heal by seed, s | runs that failed |
| --- | --- | --- |
| as it was | 16.6 | 1 of 1 |
| the simulator tells a cold node its true lag | 16.8 | 1 of 1 |
| a starved node says so; its peers gather, wait, and send no copies or small packets; registrations wait | 11.8 | 1 of 1 |
| it can agree on its site's name; nobody moves to a starved parent | 13.4, 10.2, 12.0, 9.3 | 3 of 4 |
| provisional ranks; messages are sent in slices | 8.8, 12.8, 10.5, 8.2, 7.2 | 2 of 5 |
| a small window towards a starved node, and a stall's patience | 7.7, 8.1, 10.7, 10.1, 6.6 | 2 of 5 |
| a starved link stays near | 8.9, 10.9, 10.1, 8.6, 9.5, 8.2, 6.3 | 2 of 7 |
| a starved member does not move or dial standbys; the new law of rests came in between | 8.8, 8.4 for the two that had failed | 0 of 2 |

`slow-restart` went from 10.9 s to 6.5 by the third row, and to 5.4 by the sixth.

## The causes

1. **Lateness was taken for loss.** An overdue peer was probed every 55 ms, and was sent packets of 548 bytes in case its path had narrowed. That tripled what it had to read, which made it later.
2. **Ranks followed the site's name.** A cold node greeted under the rank of a site of its own, and one time in seven that was the best. The whole group then hung from a root that no longer had that rank, often in a loop. One view waited 7 s for that to clear.
3. **It had near links and still no site.** A name was believed only on an answer under 100 ms old, so two starved nodes sent each other theirs for ever.
4. **A steady delay both ways looked like a longer route.** The link turned far, the site held a new election, and each passing name cost a view.
5. **One cycle had no bound.** A warm head whose traffic had just begun sent 1,800 packets without reading, was silent for 750 ms, and was given up.
6. **Every member dialled a new root as its standby, 2.5 s after the view.** Only the full `storm-1000` showed this: 460 handshakes silenced a cold root for 4 s, after its heal had succeeded.

## What failed

- **The simulator's error was not the cause,** though it was real. It told a cold node a thirtieth of how late its packets left. Mending it alone changed nothing. It now forecasts that time and holds the packet to it, on cold cores only, so a warm machine's prices and timing are as they were.
- **A provisional rank for every joiner without a label.** A group's first complete view was then made by the wrong root, and was followed by a needless one in half the draws of `crowd-1`. It now applies only under pressure.
- **Joining late on purpose** was considered. A simulated compiler has a fixed amount to do, so a node that idled for 4 s would be warm. A real one compiles what is run, so the gain would have been the model's.
- **Ranking cold nodes last** was not built at first, for fear that the root would then move at the next fault. [Real machines](storm-1000.md#the-second-run) showed the need, and such a node now stays aside.

## The question for real machines

The simulator's prices are a guess in their parts, its cold JVM is a fixed amount of work, and its machines never freeze. One large machine cannot run 1,000 nodes at this load.
So: **does `storm-1000` hold on 250 one-core machines, and does a real node on a shared core read its load, and find its site, as the simulated one does?**
