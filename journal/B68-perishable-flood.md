# B68: a flood of perishable sends holds everything else up for a minute

**How it showed.** For 50 s, reports with a `hold_ms` of 2 s are offered at several times what satellite uplinks carry. On the simulator at 823493d the urgent sends' p99 was 32 to 50 s, against 1.6 s without the flood.

**Cause.** First, [B67](B67-urgent-under-flood.md)'s. Second, acknowledgements come in lumps there, and the sequencer took a lump for speed: it numbered 8 s of messages ahead, where it means 4. An urgent one waited for room, and then for all of those.

**Fix.** The sequencer times how fast messages become stable over a whole backlog, and numbers a few urgent ones without waiting for room. Under six seeds the urgent p99 was 9 to 25 s with B67's fix alone, and is 7 to 10 s with these. No message was missed.

**Still open.** The aim is 6 s, and about one run in two has a late split. Senders still seal 3 s of a flood before they find it late, which then takes half a minute to carry. Slow start would cure that, and broke plain use when it was tried for B67.

**Test.** `SequencerTest`. `scenarios/known-failures/flood-on-satellite.toml` is still expected to fail.

**Found by** review.
