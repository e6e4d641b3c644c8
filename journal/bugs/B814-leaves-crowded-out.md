# B814: in a merge, a member could crowd out a leaver's signature

**Found by** a model that read the list of limits, and doubted this one.

**How it showed.** A polite leave was told as a `gap`.

**Cause.** An answer carries 64 signatures, and `Tally` kept the first. A parent cannot check those of another view.

**Fix.** It takes them from its branches in turn, and within a branch from its views in turn. Shares for views alone would not do, since a liar can invent views.
A parent holds up to 64 for each child until it answers. A liar can still fill its own share, so a leave of dozens at once overflows sooner.

**Test.** `TallyTest`.
