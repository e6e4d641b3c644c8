# B879: a shaper's large bucket passed for a wide uplink

**Found by** a model, on the simulator, after [a late split on real nodes](../token-buckets.md).

**How it showed.** Behind 128 kbit/s with a bucket of 32 kB, a node expected 2 MB a second. A split just after a burst took up to 6 s.

**Cause.** The second packet train fitted in the bucket, and its result ended the measuring.

**Fix.** A trial goes on to its longest train, which meets the limit (L18). *Cost:* up to 50 kB at a site's start, and behind such a shaper a full queue for a second or two.

These are runs of `burst-then-split` with that bucket.

| option | seeds that fail | slowest split, s | `hunt-342-shrunk` |
| --- | --- | --- | --- |
| as it was | 17 of 200 | 8.5 | |
| only the last train counts | 2 of 100 | 5.1 | 0.1 s later, and red |
| earlier trains count as far as their bytes go | 7 of 100 | 8.7 | 0.1 s later |
| **earlier trains count, and the trial goes on** | 6 of 200 | 9.2 | as it was |

The second is the best here, but spoils another trial.

**Still open.** Three seeds in a hundred are late. The likely reason is that a site keeps the highest result unless the last train congests it. A bucket that holds all the trains, about 80 kB, is not seen through at all.

**Test.** `NarrowUplinkTest.aShapersLargeBucketDoesNotPassForAWideUplink`, and `norDoesOneThatHoldsAllTheTrains`, which is expected to fail.
