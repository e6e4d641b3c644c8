# B78: statements in the documents were untrue, and promises had been weakened

**How it showed.** A reading at 823493d found about 25 untrue or stale statements. Several promises had been softened after a run broke them: the deadlines, for one, were only "meant to hold".

**Cause.** The timing layer was rewritten, and the pages that were measured before it were kept. Failures were written down as limits.

**Fix.** The README promises the deadlines again, and lists the failures as known issues. Each stale page or figure says which code it is from.

`client-api.md` again promises priorities and `hold_ms` in full, `protocol.md` the deadlines however much is offered, and the README that new members read nothing earlier. `SECURITY.md` sets what a hostile device can still do against the promise that it breaks.
What had been written in as limits is now B67 and B156.

A second reading, after 264e6764, set the documents against the code's constants and the journal. It added what B3, B52, B58, B91 and B158 let an attacker do to `SECURITY.md`, and corrected how long an attempt and a start's wait last, how many lanes a link has, and what a suspension does to a link's keys.
Every class, test and link that these pages name was looked up.

Most figures were never measured again, so they moved to [the journal](../past-figures.md), and the performance page now has only those of the present code. Still open: the long runs of the fuzzers.

**Test.** `PublishedFiguresTest` holds that page to two commits at most.

**Found by** review.
