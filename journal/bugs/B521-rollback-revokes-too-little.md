# B521: a restored deputy, or a copy of an authority with a wrong clock, revokes too little

**Found by** reading, while [B509](B509-restored-authority-revokes-nothing.md) was mended.

**How it shows.** Its revocation misses a replacement that was issued after the copy was made.

**Fixed** for an authority whose whole disk was rolled back, and for one from an earlier version: [every revocation goes by the clock](../restored-authorities.md).

**Open** for a deputy. Its warrant has ten blocks, too few for a clock. A warrant wide enough for one would put all that the authority later issues to those names that far ahead of the authority's own clock, where its other copies would miss it.
Voiding the whole warrant would leave the deputy nothing for a replacement. Nor can it notice a restore: an unused backup is just the copy that is carried into the field. These were reasoned, and not built.

Also open if the copies' clocks do not order their commands, or one was once ahead. That page has a design that needs no clock, and would make [B821](B821-replacement-born-revoked.md) the rule. No design avoids both.
`revoke --socket` fails if the node has met the device, and `--credential` or `--generation` then shuts it out.

**Test.** `RestoredDeputyTest`, whose `aDeputyRevokesWhatItHasForgotten` is expected to fail, and `LedgerOriginTest`.
