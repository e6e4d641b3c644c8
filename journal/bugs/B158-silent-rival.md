# B158: a root gave up a rival that did not answer

**How it showed.** All nodes named one `--peer`, which was not in the group. A newcomer that could reach a member but not the root kept a view of one for good. And two roots that had never missed each other took up to 20 s to merge after a heal.

**Cause.** The directory refers roots only to roots. A root greeted its rival once for each claim, which is every 20 s, and no other member ever heard of it.

**Fix.** A root probes a rival that has not answered every 2.5 s, and passes it down its tree, where each member tries it in turn (`Rivals`, T11). A repeated claim is also referred to the best of its rivals, which would otherwise hear of it only after its own next claim.
On real processes the newcomer was in after 4.1 s, and three heals took up to 2.9 s.
Two sides that never shared a view, of which neither root can reach any member of the other, still meet only by a given peer (T10).
*Cost:* up to 20 dials a second for a group while a rival is silent, within the allowance of T8. A false claim can draw those to any address. `Sighted` now also goes down the tree.

**Test.** `SilentRivalTest`.

**Found by** a tester.
