# B67: under a flood of normal sends, most urgent ones are refused

**How it showed.** Four nodes on 2 Mbit/s, three of them flooding: 150 of 240 urgent sends were refused, and the slowest took 14 s. And a client whose urgent sends were refused as too many had its normal and bulk ones taken.

**Cause.** A node seals up to 1 MiB of normal messages before any has been found late, and an urgent one cannot pass those (O2). The bound on held sends was for each priority apart.

**Fix.** The second half is fixed, at no cost: a client's held sends count against all lower priorities too.

**The first half is open. A fix was made, and undone.** With slow start for normal sends (ccff161), none of the 240 urgent sends was refused on real processes, and on satellite links (B68) the urgent p99 fell from about 30 s to 13 s.
But a tester found that it broke plain use. A client that sent 200 short messages and hung up had 9 delivered, since the rest were still held. Sends with a short `hold_ms` were refused on an idle network, and `hunt-805534` failed 50 draws of 60, not 28.
That was worse than the bug. The next try should seal what only slow start holds when its client leaves, and start with a larger window.

**Test.** `UrgentFirstTest`, whose first case is expected to fail, as is `known-failures/urgent-under-flood`. Its last case guards against what the first try broke.

**Found by** the promise check.
