# B68: a flood of perishable sends holds everything else up for a minute

**How it showed.** For 50 s, reports with a `hold_ms` of 2 s are offered at several times what satellite uplinks carry. On the simulator at 823493d the urgent sends' p99 was 32 to 50 s, against 1.6 s without the flood.

**Cause.** Not traced. It looks like [B67](B67-urgent-under-flood.md)'s: far more is sealed than the path can carry within any hold.

**Fix.** None yet. Begin with B67's.

**Test.** `scenarios/known-failures/flood-on-satellite.toml`, expected to fail.

**Found by** review.
