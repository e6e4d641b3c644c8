# B850: three nodes on 9,600 bit/s stood still

**Found by** the trial `slow-radio-2`.

**How it showed.** In 24 draws of 400, sends were never confirmed, and round trips stayed at 5 s for minutes.

**Cause.** An uplink is presumed to carry 64 kbit/s. Probes, beats and receipts are spaced by that capacity, and about 20 a second fill the radio by themselves. Congestion lowered it by a fifth at a time, and only rarely: it was still at 33 kbit/s after two minutes.

**Fix, in part.** A queue of over 2 s halves such a capacity (L11). Ten draws of 400 still stand still. As many as before, about one in ten, have a wait of over 10 s.

**Test.** `UplinkControllerTest.aQueueOfSecondsSoonRefutesThePresumedCapacity`, and the trial.
