# B112: the last of a hundred groups never met

**How it showed.** Two members at two sites, each behind a hub, headed 100 groups of their own and then joined one more. After 70 s that group was still two views of one.
A device granted another group could do the same to a single group, with 1,000 claims a second. The fix of B37 had caused both.

**Cause.** A hub dropped the claims that exceeded their share of the uplink. A node repeats all its claims at once and in one order, so the same ones were dropped each time.

**Fix.** They wait instead (V15). A repeat replaces its like, and the links that they came by take turns. The queues hold 2 MiB, some 5,000 claims.
The cost that stays from B37: the last of very many groups meets late, at a quarter of the uplink's known rate.
A flood that shares a hub's incoming link with the honest claims still crowds them out ([B116](B116-flood-of-claims.md)).

**Test.** `ManyClaimsTest`. On real processes the group met in 0.4 s behind 100 others, in 1.8 s behind 300, and in 0.5 s under the flood.

**Found by** a tester.
