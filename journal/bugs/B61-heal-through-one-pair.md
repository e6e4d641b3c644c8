# B61: a heal through one pair of members is found by chance

**How it showed.** Two sites can meet in one pair of members alone. On real processes at 823493d the heal took from 3 s to over 40 s.

**Cause.** Members that are not heads make two tries a round between them, each at a random target (T8).

**Fix.** On the smaller side every member tries every missing one in turn (`Canvass`, T8). Ten against ten at 80 ms, twenty seeds: 13 heals were late, some by minutes, and now the slowest takes 4.9 s. Nine against eleven at 600 ms takes up to 7 s with one site a side, and with two 5 heals of 20 took 10 to 11.2 s. On real processes two sides of seven, which had taken 14.9 s, took 3.3 s.
*Cost:* for as long as it misses as many as it has, a side of ten sends about 4.5 kB a second more, and a lone member about 0.6. A site that hears far peers keeps that to a quarter of its uplink's known rate.

One newcomer on each side then made each think itself the larger, so that neither tried. A side is now counted as it was when it lost the others. On real processes three such heals took 1.1 to 5 s.

If only the larger side could dial, as from behind a NAT, the heal was still found by chance. In a group of up to 20 both sides now try. That was run on simulated time only.
*Cost:* while any member of such a group is missing, each of the others probes each missing one every 5 s, within the same allowance, which is that of its own uplink. [B210](B210-dials-fill-a-thin-link.md) has since made these tries far smaller, and a round trip slower.

**Still open:** larger groups take 5 s, and 1 s for every 20 pairs. Nothing tells which pair has healed, so each must be dialled, at about 250 bytes, within the 7 s that the merge leaves. 64 kbit/s carries 224 such dials in that time, which is 15 against 15, and nothing else. Ten against 110 would need over 300 kbit/s.
A member that has joined during the split is now told who is missing (B154), and tries them. On the larger side of a larger group it does not, and nor does anybody there if only that side can dial, so such a pair is found only by chance.

**Test.** `OnePairTest`, of which the case of a larger group in 10 s is expected to fail, and `scenarios/regressions/heal-through-one-pair.toml`. `large-heal-through-one-pair.toml` passes too, but only because its pair's turn comes early.

**Found by** review, and the promise check.
