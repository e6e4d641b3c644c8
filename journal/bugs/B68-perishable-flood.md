# B68: a flood of perishable sends holds everything else up for a minute

*Partly superseded by [one admission limit](../one-limit.md).*

**How it showed.** For 50 s, reports with a `hold_ms` of 2 s are offered at several times what satellite uplinks carry. On the simulator at 823493d the urgent sends' p99 was 32 to 50 s, against 1.6 s without the flood.

**Cause.** First, [B67](B67-urgent-under-flood.md)'s. Second, acknowledgements come in lumps there, and the sequencer took a lump for speed: it numbered 8 s of messages ahead, where it means 4. An urgent one waited for room, and then for all of those.

**Fix.** The sequencer times how fast messages become stable over a whole backlog, and numbers a few urgent ones without waiting for room. Under six seeds the urgent p99 was 9 to 25 s with B67's fix alone, and is 7 to 10 s with these. No message was missed.

The rest of the wait was the backlog itself: four seconds by design, and eight when a lump of acknowledgements still passed for speed. Now a sample of the pace lasts until something that was numbered during it is stable,
and under a lasting flood the backlog is halved while there are urgent messages. A sender takes its messages for late as soon as the oldest is, and not only once it has come back, so a third less is sealed.
Under ten draws the scenario kept its promises in all, and the urgent p99 was within 6 s in nine and 7.2 s in one. Just before, it had passed in none, and seven had a late split.
*Cost:* the flood gets about 5% less through. To halve the backlog under every flood was tried, and on a lossy path left several times as many sends unconfirmed.

A `normal` send waited up to 6 s behind another group's `bulk` on 128 kbit/s. Now bulk is neither numbered nor passed up where a higher priority of any group waits for the link or the uplink (O14), and with [B191](B191-urgent-burst.md) it waits under 2 s.

**Still open.** What is sealed before the first message can be late is carried however long that takes, whatever its `hold_ms`. Slow start would cure that, and broke plain use when it was tried for B67. The first urgent message in 10 s still waits behind the whole backlog: on simulated time at 600 ms, up to 5.4 s on 256 kbit/s, 7.2 on 128 and 14 on 64. In the scenario, under five seeds, the urgent p99 was 4.5 to 5.5 s.

**Test.** `SequencerTest`, `FloodAtTheSourceTest`, `SharedLinkTest` and `scenarios/known-failures/flood-on-satellite.toml`. `SharedLinkTest.whatCannotGoOutWithinItsHoldIsRefused`, `theFirstUrgentSendUnderAFloodOnASatelliteLink` and `anUrgentSendOnTheThinnestSatelliteLink` are expected to fail.

**Found by** review.

**A trace of a flood among 159 members** on 270 kbit/s showed what perishable sends still take. Each idle sender may seal one, and its pause is at most 5 s, so about 400 went out although the sequencer's queue was 4 to 8 s long. That is about as many as the patient senders then missed.
A longer pause would refuse sends in a group that has since gone idle, because senders are not told whether the queue still stands. That was not built.
