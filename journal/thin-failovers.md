# Thin uplinks that never caught up

*Superseded by [the second timing layer](timing-layer.md): spreading and admission were rewritten (O8, O10). The rule numbers below are those of ebea54a and before.*

**The problem.** `thin-uplinks` had the worst wait p99 of all scenarios, 6 s. Tracing that showed something worse. Of 96 seeds two missed a deadline, with waits
of half a minute. With five crashes in place of one (`regressions/thin-failovers.toml`), 60 of 64 seeds failed: the group fell behind for good, though one copy of
its traffic fills only 41% of an uplink. The outside check's split of 9.2 s on capped uplinks had the same mark, a view whose cause was `retry`.

**The causes,** from a line four times a second of what the sequencer had numbered, dealt and queued for each child.

1. *The first burst.* L18 held messages back only while three times more had been sent than had arrived. Holding back soon evens that out, so it let go
   just before the overflow was seen, and 110 kB went into streams that cannot take them back.
2. *The flush.* The sequencer numbered up to 24 kB that no courier had been dealt. When the view ended it owed all that to each of eleven children, which takes 4 s.
   They gave up after 2, the root called again, and by then it had numbered as much anew.
3. *The waste.* Senders kept up to 64 kB each waiting at the sequencer. Every change of view threw that away, and they sent it again.
4. *The ceiling.* A courier had one hand at a time, and its uplink stood idle for each echo. That carried about 73 messages a second, against 60 offered.

**Options,** on the simulator, with five crashes. Each row includes those above it.

| | runs that failed | wait p99, median run |
| --- | --- | --- |
| as it was | 60 of 64 | never confirmed |
| L18 from twice, and for as long as the queue stands | 38 of 64 | never confirmed |
| number only 150 ms ahead of the dealing | 28 of 96 | 21.5 s |
| senders keep few on their way, as for signed messages | 1 of 96 | 13.5 s |
| one more hand once the last has had a round trip | 1 of 48 | 5.6 s |

The last row is the final form, on fresh seeds. Nearly equal forms failed 0 or 1 of 48 to 64, with medians of 5.0 to 6.5 s.
With real processes, in turn, `thin-uplinks` itself went from 10,349 / 6,176 / 6,669 / 7,014 to 3,680 / 2,563 / 4,918 / 4,861. One of those runs had a slower split, 3.6 s against 2.0.

**Thrown away,** since each was within the noise or nearly so: more patience for a fetch; not repairing what is already in the child's stream; smaller portions beside a queue; larger hands.
The second and third together may be worth a tenth. A sender's window in bytes, from the uplink's capacity, failed 12 of 96.

**What it broke on the way.**

- At 2 Mbit/s the wait went from 1.1 to 1.6 s. Hands follow the group's pace, and the pace was now measured on what the hands allowed. It now counts what waits: 1.05 s.
- At 600 ms a hunted scenario failed 12 of 100 seeds, where none had. Two seconds on the way are usual there, so senders shrank their windows to nothing. Long ways keep the old rules.
- `regressions/hunt-11932.toml` failed. Under 500 other seeds it failed 6 times, and 4 before, so it had only ever passed by luck. Three ways of holding back more did nothing.
  The trace showed 50 children at the root: one site's route of 2 s had made every member of a tree without labels move there (T2). Now a member does so only if a third of its own ways are long, and
  none of 200 seeds fails; nine in ten heal within 3.4 s, against 6.8. Asking instead whether its parent is far did as well there, but two other regressions then failed, which fail under about one seed in fifteen anyway.

**What it costs.** While couriers are at work, a cut stops the numbering within 150 ms, so more sends end `unknown` and fewer `partial`. `relief-300` never overflows, and runs none of this.
At load 4 with real processes, old and new in turn gave 670 / 1,242 / 1,808 and 720 / 1,090 / 1,215.

**Still wrong.** At 250 kbit/s, with a third of it filled, the five crashes fail 14 of 16 seeds (31 of 32 before). One hand's copies seem to overflow the uplink's queue there.
