# B814: in a merge, a member can crowd out a leaver's signature (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** A polite leave is told as a `gap`.

**Cause.** An answer carries 64 signatures, and `Tally` keeps the first. A parent cannot check those of another view.

**Why it is open.** No fix was built. Equal shares for each view would not do, since a liar can invent views. The error is on the safe side.

**Test.** `TallyTest`, which is expected to fail.
