# Metered sites

**The problem.** An idle site of four paid 55 to 120 MB a day for one group, and up to 600 for eight, where the aim was 10 for each site that it watches. Two idle nodes on one network sent over 200 bytes a second. The rules are M1 to M4.

One bare packet is about 62 bytes, so 10 MB a day is one each way in 1.1 s, or 1.6 s through a relay. That leaves room for exactly one beating link between two sites, and for nothing else that is periodic.

| what was periodic | its cost by arithmetic, a day | what became of it |
| --- | --- | --- |
| beats, at 600 ms | 43 MB a link | every 1.8 s, and only between sentries |
| the backbone's pulses, and their acknowledgements | 8 MB an edge | only changes cross |
| gossip of the root | 2 MB a node, and 16 at the root | once for each root |
| claims | 0.7 MB a group | once an hour |
| punching holes in vain | 3 MB a relayed link | only while in use |

## Options for the beats

Only the last was built.

- **The same heads for all groups.** They are already, if the groups have the same members. But pairs and teams do not, and the backbone's edges are other links again.
- **All links beat in turn,** and a suspicion floods the site. It needs no sentry, but a crashed device is then noticed only in its own turn, up to half a minute later.
- **A sentry's verdict counts for all.** It would save a round trip, but one device could then end the views of others.
- **A sentry only vouches.** To make up the time, the vouching ends at the first overdue beat and not at suspicion. So each lost beat wakes all dormant links once. Waiting for one probe first on short paths, and waking without a search of routes, were tried together. A NAT's new address then ended views in 8 of 20 draws, so both were dropped.

## What it gives

Simulated, with two sites of four in eight groups, over ten draws (`IdleTest`):

| | a day | slowest split | slowest heal |
| --- | --- | --- | --- |
| direct, 60 ms | 4.7 to 4.8 MB | 3.4 s | 0.5 s |
| one NAT, 600 ms | 7.9 to 8.1 MB | 4.4 s | 2.6 s |
| relayed, 600 ms | 9.6 to 9.7 MB, and 5.3 for the relay | 4.4 s | 2.6 s |

Two unmetered nodes now send 177 to 198 bytes a second on one network, and 105 to 112 across sites. Gossip no longer goes to a parent or a child, which left the first at 275. Beats of 0.7 s just missed each pulse of 1.5 s, so 0.8 s saved a third of the packets.

## What was wrong at first

- A longer interval binds only once it is echoed, and a dormant peer echoes nothing. One end of each link went on beating for four minutes: 11.3 MB, against 8.0.
- That echo is drawn by a probe, each answer drew a beacon, and a child's beacon made its edge loud again. One draw in four went round that circle for ever, at 39 MB.
- With 1% loss and a little jitter, the three rows above cost 8 to 26, 8 to 13 and 67 to 92 MB. Beats that crossed echoed nothing new, so a sentry's link seemed not to answer. And each beat lost on the local network began a search through the relay. They now cost 5 to 8, 10 to 13 and 32 to 44 MB, over two to four draws, so the long paths miss the aim.
- The relay's keepalive stays at 8 s. At 25 s it would cost a third, but nobody could find an idle device for that long after a relay's restart.
