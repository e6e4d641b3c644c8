# B61: a heal through one pair of members is found by chance

**How it showed.** Two sites can meet in one pair of members alone. On real processes at 823493d the heal took from 3 s to over 40 s.

**Cause.** Members that are not heads make two tries a round between them, each at a random target (T8).

**Fix.** None yet. In the review's trial each member tried all the missing in turn: 23.1 s became 2.4 s for 49 pairs, at the cost of drops on thin uplinks. That does not scale: 10 members against 110 need over 400 kbit/s of dials.

**Test.** `scenarios/known-failures/heal-through-one-pair.toml` and `large-heal-through-one-pair.toml`, expected to fail.

**Found by** review, and the promise check.
