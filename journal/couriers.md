# Couriers: share the copies, and leave the tree alone

*Superseded by [the second timing layer](timing-layer.md): couriers are now planned for each batch, and not switched on by an overflow (O10). The rule numbers below are those of ebea54a and before.*

**The problem.** [Between sites](between-sites.md) ended with a tree that narrowed when an uplink filled.
Two failures showed that to be wrong.

- `thin-uplinks`, where one copy fills 41% of 500 kbit/s, missed 3,585 of 5,380 messages. A tree in which
  a site feeds two others needs 82% before headers, and no tree does better without becoming a chain.
- `satellite` missed its 5 s on 2 seeds of 40. In the one traced, the tree had
  narrowed to three slow hops, which it kept for ten minutes, and a roll call crosses the tree three times:
  2.9 s at 600 ms. Spreading the messages had been paid for by the control path.

**The choice.** The tree stays a star. When its uplink overflows, a parent deals the order out among its
far children and each passes its hand to the rest (O10). Every uplink carries one copy, whatever the number of
sites. Messages take one more hop on one of their four crossings, and roll calls none. Going into and out
of it moves nobody, so a wrong guess costs a hop for some seconds. Members already took ordered messages from
anyone in the view and stability only from their parent, so no safety rule changed.

## What it took

`thin-uplinks` on `sim`, seeds 1 to 10. Each step includes those above it.

| step | missed, median / worst | at half the load: wait p99, median / worst |
| --- | --- | --- |
| narrowing (seed 11 only) | 3,585 | |
| couriers, and fewer acknowledgements and probes (L12) | 3,444 / 3,840 | 6.1 / 17.3 s |
| the pacer counts only queues on the way out | 3,334 / 3,914 | 5.7 / 23.3 s |
| a courier gets its next hand when it has echoed the last | 3,910 / 4,239 | never |
| small windows on thrifty links | 3,429 / 4,118 | 14.3 s / never |
| **deal to whoever is furthest behind, through anyone** | **0 / 0** | 4.2 / 6.8 s |
| a new root is told the uplink's capacity | 0 / 0 | 3.8 / 5.0 s |

With urgent frames going first as well, no seed of the ten broke a promise, and the wait at full load was
1.3 s at the median and 8.3 s at p99.

## Wrong guesses

Three steps went into congestion control, and two of them made things worse, because the cause was guessed from
the pacer's own log. Counting frames by kind, second by second, found it in one run: after a heal the two
returning sites were a little behind, were dealt to as a class of their own through each other only, and held
the whole group to their pace for good. Whether the three steps are all needed now was not measured.

## What is left

- The first half second of a sudden load is still sent to everyone, before anything shows that the uplink is
  thin, and takes several seconds to drain. It is most of that p99. Holding every new root to a slow start would
  cure it, and would delay the burst after each fault on `relief-300`; that was reasoned, not measured.
- A 60 KB message is one hand, so its courier sends all its copies in a row.
- Without site labels every member is its own site, and a site's downlink carries a copy for each.
