# A trunk, or direct links

**The problem.** All the nodes of a site share one uplink. Either each keeps its own links to other sites, or all send through one
gateway, which gives the uplink one sender, one queue and one heartbeat for each pair of sites. The trunk was expected to
cut idling from 15 kbit/s to between 1 and 4, and to hold a thin uplink better. [`dev/alternatives/trunk`](../dev/alternatives/trunk) has it, and says what that build leaves out.

**The choice is direct links.** The trunk ties with them on random networks and on `hot-group`, is no better on `narrow-radio`, and saves
a third of a quiet uplink. It costs 900 lines and up to 30% more processor time, and its one saving can be had without it.

## Measurements

All are on the simulator at 2e8e367, which is before the timing layer's last tuning, so they compare the designs and are not the shipped
figures. Times are in ms. *Watch only* sends everything directly, and keeps nothing of the trunk but its shared heartbeats.

The survey draws random networks inside the promises' limits. Stretch is the wait p99 over what the network allows.

| | direct | trunk | watch only |
| --- | --- | --- | --- |
| 30 fresh networks (seeds from 8001): fail | 2 | 3 | 2 |
| evict a reachable member | 5 | 4 | 5 |
| stretch p50, p95 | 1.28, 4.2 | 1.27, 4.2 | 1.39, 5.6 |
| wait p99 over direct's: least, median, most | | 0.49, 0.99, 1.41 | 0.74, 1.02, 1.51 |
| worst uplink's mean over direct's: least, median, most | | 0.81, 1.00, 1.75 | 0.78, 1.00, 1.25 |
| 24 others (from 7001), before the trunk's last fix: fail | 2 | 0 | |
| stretch p50, p95 | 1.62, 6.2 | 1.48, 7.1 | |

Every failure is a missed deadline. Among the trunk's are leaves that were never confirmed (seed 8021), which was not traced.

| seeds 1 / 2 / 3 | direct | trunk | watch only |
| --- | --- | --- | --- |
| `hot-group`: wait p99 | 2,262 / 2,334 / 2,125 | 1,674 / 2,002 / 2,056 | |
| calm wait p50 | 322 / 323 / 329 | 327 / 329 / 330 | |
| split max | 1,095 / 1,185 / 1,148 | 2,274 / 1,114 / 1,558 | |
| worst uplink's mean, Mbit/s | 17.7 / 18.7 / 18.7 | 19.2 / 18.6 / 18.3 | |
| `quiet-radio`: worst uplink's mean, kbit/s | 60 / 64 / 50 | 42 / 42 / 36 | 40 / 38 / 31 |
| the same without its traffic and faults | 46 / 49 / 40 | 27 / 25 / 28 | 30 / 27 / 18 |
| wait p99 | 1,781 / 2,158 / 1,594 | 3,283 / 2,814 / 1,445 | 2,805 / 2,925 / 1,542 |
| calm wait p99 | 1,546 / 1,478 / 1,269 | 1,094 / 1,371 / 1,044 | 1,891 / 1,402 / 1,542 |
| split max | 4,779 / 4,671 / 3,646 | 3,994 / 4,665 / 3,784 | **5,692** / 4,379 / 3,776 |

The bold figure is the only broken promise in that table. The trunk's p99 on `hot-group` is lower on all three seeds, and why is not known:
it carries next to nothing there. On seed 1 "the busiest node", which the scenario crashes, was a different one.

`narrow-radio` defeats both at this commit, and varies so much that it needs many seeds.

| `narrow-radio` | direct, seeds 1 to 30 | trunk, 1 to 30 | watch only, 1 to 10 |
| --- | --- | --- | --- |
| wait p99: least, median, most | 4,794, 11,405, 39,194 | 5,629, 18,221, 41,088 | 8,563, 18,355, never |
| calm wait p50, median | 1,686 | 2,142 | 1,881 |
| longest wait after the busiest node's crash, median | 9,080 | 16,867 | 20,805 |
| runs that miss a deadline | 29 | 30 | 10 |
| runs with a needless view | 9 | 18 | 6 |
| runs with a missed message | 0 | 0 | 2 |

Processor time is the user time of the whole simulation, in seconds, with the lab and the compiler included. The two sides ran side by side on a
shared machine, except on `quiet-radio` and on ten seeds of `narrow-radio`. No real processes were measured.

| | direct | trunk | packets a node a second: direct | trunk |
| --- | --- | --- | --- | --- |
| the 30 networks together | 775 | 850 | | 4% more at the median |
| `hot-group`, mean of 3 | 143 | 145 | 307 | 310 |
| `narrow-radio`, median of 30 | 11.9 | 15.5 | 24 | 31 |
| `quiet-radio`, mean of 3 | 36 | 47 | 18, and 59 at the busiest node | 25, and 120 |

## Why it is so close

**Direct links are nearly a trunk already.** The order of rank within a site is the same for all groups (T1), so one node heads the site in every
group that it is in, and those groups share its links. That node is also the natural gateway. A temporary counter, over the 24 networks, showed
95% of the uplinks' bytes on links between gateways, of which only 3.5% were carried for other nodes. On `hot-group` those were 99% and 0.03%.
Each of these networks has a group that holds every node, which favours direct links. Hundreds of small groups were not tried.

**The gateway's crash comes at the worst time.** It is also the head of most groups, so its site goes direct, elects and opens circuits just when
its groups are changing views. The longest waits of `narrow-radio` differ most there. A standby gateway might help, and would idle as much again.

## What direct links could borrow

**The shared heartbeat.** An idle far link need not be probed if the two sites' best nodes probe each other, and each probes its own
member over the local network. That alone gives all of the saving on `quiet-radio`, with no relaying. It was not taken as built, because it missed a deadline
there and missed messages on `narrow-radio`. It is the first thing to try if idling must fall further.

## Wrong guesses

- **That a trunk idles at 1 to 4 kbit/s.** Thirty groups root their trees all over twelve sites, so most pairs of sites must be
  watched, as often as the 5 s deadline asks. An idle site's gateway links took 16 kbit/s on average, and handshakes nearly 4 more. Neither design
  reaches 15 by its links alone; fewer watched pairs of sites might.
- **That a gateway's crash must end views that it had no part in.** It need not, if links fall back to going direct. But then a trunk is all of direct links, and more.
- **That a circuit should break as soon as a hop is suspect.** The first build did, and had 13 needless views on the one seed of `narrow-radio` that it ran.
  Now only the probes go direct until the hop is given up.
- **That ten seeds of `narrow-radio` say something.** A build that could leave a lost chunk unrepaired for ever, and never formed `quiet-radio` on seed 3,
  had a median p99 of 9.3 s on ten. Mended, it had 22.8 s on the same ten. Undoing the other change of that fix gave 15.7 s on thirty, against 18.2.
