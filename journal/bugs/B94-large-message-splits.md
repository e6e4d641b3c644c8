# B94: one large message on a thin uplink with a deep queue splits a calm group

**How it showed.** Three sites on 128 kbit/s with queues of 2 s, and no fault. One node of each sent 64 KiB. On real processes at 823493d the view ended in four runs of four, and some sends came back `unknown`. With queues of 250 ms it did not.

**Cause.** Nothing limited a node until its uplink had shown congestion (L11), so the message filled the queue at once. Probes stood behind it, and were timed by the idle round trip (L7).

**Fix.** Slow start. Until an uplink has shown a limit, messages go at twice the highest rate that it has been seen to carry, after a first burst of half a second at that highest rate. So a queue grows slowly enough for the round trips, and the limit, to be learned. At 64 and 128 kbit/s no view ends, nor did one on real processes, where the slowest send took 9.8 s.
It is lifted for 5 s after a roll call, in which a new parent must catch its children up.
*Cost:* the first burst that a site sends is slower. The first message of 64 KiB on a fast path takes up to 1.7 s at 150 ms, not 0.3, and up to 4.2 s at 600 ms.

That left the receiver's queue unguarded once the sender had sent fast to any other site: one message of 60 kB split a calm group in two runs of two on real processes. So each link starts slowly too (`SlowStart`, L12), and that case now ends no view.
Bursts followed by a leave or a hang-up lose nothing at 150 and 600 ms. But when a steady 500 kB/s begins at once on a new path of 600 ms, about 1,300 of 10,000 sends are refused because too many are held, where 126 were before slow start.
There, too, a first burst of 50 kB is late enough to look like overload, and a send with a `hold_ms` of 0 was refused behind the next 20 kB. On the simulator a first megabyte at 40 ms takes 1.7 s, not 0.9.
A start that was twice as steep ended views at 256 kbit/s, and one that grew steeper only later refused as many.

A long message that was followed by a leave ended `unknown`, since a leaver waited only 0.8 s for its outcomes. It now waits while they make progress, for up to 2.5 s less three round trips. That cures it at 150 ms, and not at 600, where the leave would be late. *Cost:* such a leave takes that much longer. It does not wait so for more than one long message's weight, which could not finish, and made the others' key a second later.

A roll call now lifts a link's slow start only if it used that link, so a change of view elsewhere no longer unguards a thin site.

On the link that the roll call did use, one message of 60 kB still split the group nearly always: on simulated time at 128 kbit/s, in 76 runs of 96 (thin way in, way out or both; 80 and 560 ms). Now only what has a deadline goes unpaced in those 5 s, and the rest starts slowly as at any other time (L12). To hold it to a window or a pace as it was queued, a whole piece at a time, was tried first, and left a thin root's view ending. None of the 96 ends a view, and at 64 kbit/s 29 do, where 95 did.
*Cost:* a burst just after a change of view starts as slowly as any other: 60 kB on a fast path of 80 ms takes 1.2 s, not 0.6. Of 200 kB that a newcomer sent just before it left, at 150 ms, 32 kB were delivered, not 156; bursts of up to 60 kB fared about as before. At 560 ms, of 60 kB sent a second before a leave, 10 messages of 15 were heard, where all had been.

**Still open.** The stream and the leave at 600 ms (`SlowStartCostTest`). Several nodes of a site that each send their first large message at once. To divide every start among a site's nodes would slow all sites, and was not tried. A way in of 64 kbit/s, where the view ended under two seeds of three at 150 ms. To cap what is in flight as well, and to time the link by its receipts, was tried, and ended as many. Two pieces are a second's queue there, and the answers on the site's idle links stand in it, timed by their idle round trip. And on 128 kbit/s the promise check found one message of 64 KiB `stable` only after 18 to 30 s, and three at once still splitting the group; that was not traced. On simulated time one takes 9 to 15 s among five sites, and three at once 19 s among three.

**Test.** `LargeMessageTest`. It failed under ten seeds of ten. Three of its cases show what is open, and are expected to fail.

**Found by** the promise check.
