# B193: other groups' bulk makes a key late at a thin site

*Partly superseded by [one admission limit](../one-limit.md).*

**How it showed.** Four groups were flooded with `bulk`, and a node was killed. A site on 512 kbit/s had its last key after 10 s. With the same flood in one group it took 2.8 s.

**Cause.** Each group kept at least 24 KiB numbered ahead, however small its share of the link, and all of that must be flushed. Groups that have their key already flood the link again meanwhile.

**Fix.** Bulk's backlog starts from 2 KiB, and is a second shorter while a far link is congested (O8). With ten groups on 256 kbit/s, a crash was settled in 2.3 to 4.4 s under 24 seeds. Before, after a longer flood, it took 5.7 to 12.4 s under eight. The tester's script took 1.5 s.
To make a flush's own node's bulk yield was tried first, and gained little: the floods come from other roots.
*Cost:* a flood of bulk takes a few more round trips to reach its pace.

A tester then showed that 30 kB of `normal` in each of 8 groups, or of `bulk` once each group has had the link to itself, gave the last key after 7 to 12 s on 256 kbit/s. There were three causes.
Each group numbered 24 KiB ahead of the same full link; now none has a lead while another's messages wait for it too. Bulk went by a pace from before a pause; that now lapses in 10 s (O8).
And a flush got no room on a link that other groups' errands kept full, for 8 s; it now has a batch after each of theirs (L12).
On simulated time at 80 ms, under 24 seeds or more, the median for `normal` fell from 5.9 to 3.4 s, for such `bulk` from 11.4 to 2.8 s, and under a lasting flood of `normal` in ten groups from 11 to 6.5 s.
On real processes the tester's script took 1.6 and 3.0 s for such `bulk`. For `normal` it still took 5.2 to 10 s.
*Cost:* less is numbered before a crash, so more of such a burst ends `unknown`: about 88 sends of 120, not 65. Bulk starts slowly again after a pause.

**Still open** for `normal`: where couriers carry the thin site's copies, as in that script, so that the root's own link to it has room; under a lasting flood, after each group has had the link to itself (6 to 10 s), and at 560 ms (5.5 s, and 10 s after such use). Several roots each fill the thin site's queue before their own link shows as full.
To let the pace lapse for `normal` too, or to start it from 2 KiB on a congested link, was tried. Each gained about a second, left most keys late, and would slow ordinary bursts. To count a full uplink as a full link left three of the script's four keys late.

The test of one burst of `normal` in each of ten groups had passed by its seed: with the fix, 30 seeds of 40 still have a late key, where all 40 had. It now runs under ten seeds and is expected to fail, and a second wants one seed of twenty to be in time.

**Test.** `FlushBeforeBulkTest`, whose lasting flood and burst of `normal` are expected to fail, and `FlushTurnTest`.

**Found by** a tester.
