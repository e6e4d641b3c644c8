# B67: under a flood of normal sends, most urgent ones were refused

**How it showed.** Four nodes on 2 Mbit/s, three of them flooding: 150 of 240 urgent sends were refused, and the slowest took 14 s. And a client whose urgent sends were refused as too many had its normal and bulk ones taken.

**Cause.** A node sealed up to 1 MiB of normal messages before any had been found late, and an urgent one cannot pass those (O2). The bound on held sends was for each priority apart.

**Fix.** Normal sends start slowly, as in TCP: a few packets more may wait to be numbered than have lately been numbered. A client's held sends count against all lower priorities too, and their bound is 2 MiB, since what was sealed at once is now held.
*Cost:* a burst takes a round trip for each doubling from about 2 kB, and so does what was held during a rekey. Sends of such a burst whose `hold_ms` is shorter are refused, even on an idle network.

**Still open:** on the simulator's heavier flood the urgent p99 fell from 11 s to 3 to 6 s, where 3 s is asked, and on satellite links (B68) from about 30 s to 13 s. Equal senders' shares were not looked into.

**Test.** `UrgentFirstTest`. On real processes none of the 240 urgent sends was refused, and the slowest took 1.1 s. `known-failures/urgent-under-flood` is still expected to fail.

**Found by** the promise check.
