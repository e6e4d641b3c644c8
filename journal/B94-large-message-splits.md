# B94: one large message on a thin uplink with a deep queue splits a calm group

**How it showed.** Three sites on 128 kbit/s with queues of 2 s, and no fault. One node of each sent 64 KiB. On real processes at 823493d the view ended in four runs of four, and some sends came back `unknown`. With queues of 250 ms it did not.

**Cause.** Nothing limited a node until its uplink had shown congestion (L11), so the message filled the queue at once. Probes stood behind it, and were timed by the idle round trip (L7).

**Fix.** Slow start. Until an uplink has shown a limit, messages go at twice the highest rate that it has been seen to carry, after a first burst of half a second at that highest rate. So a queue grows slowly enough for the round trips, and the limit, to be learned. At 64 and 128 kbit/s no view ends, nor did one on real processes, where the slowest send took 9.8 s.
It does not apply for 5 s after a roll call, in which a new parent must catch its children up; a large message just then can still cost a second view.
*Cost:* the first burst that a site sends is slower. The first message of 64 KiB on a fast path takes up to 1.7 s at 150 ms, not 0.3, and up to 4.2 s at 600 ms.

**Test.** `LargeMessageTest`. It failed under ten seeds of ten.

**Found by** the promise check.
