# B94: one large message on a thin uplink with a deep queue splits a calm group

**How it showed.** Three sites on 128 kbit/s with queues of 2 s, and no fault. One node of each sent 64 KiB. On real processes at 823493d the view ended in four runs of four, and some sends came back `unknown`. With queues of 250 ms it did not.

**Cause.** Inferred: nothing limits a node until its uplink has shown congestion (L11), so the message fills the queue at once. Probes stand behind it, and are timed by the idle round trip (L7).

**Fix.** None yet. Begin slowly on an uplink whose rate is not known.

**Test.** `LargeMessageTest`, expected to fail. It failed under ten seeds of ten.

**Found by** the promise check.
