# B99: netcheck threw its own node out of the group

**How it showed.** A node behind 64 kbit/s knew twelve peers beyond it. A bare `harrow netcheck` there made the others install a view without it, in three runs of three. It printed `ok`, with round trips that were its own queue.

**Cause.** A padded probe of 1,452 bytes went to every peer at once, outside the uplink's budget: over 2 s of that uplink.
Two siblings: four dials a second went to each address that did not answer, and each answered probe drew a frame from the directory and its receipts.

**Fix.** `link.Probes` lets far peers take turns. Padded probes take 3/8 of what the uplink has been seen to carry, and the repeats of small ones as much again. Each address still gets its first small probe at once.

*Cost.* On an uplink that is thin, or has never been busy, one check measures only about a dozen far peers. The rest show 548 bytes, and netcheck says that larger packets "were lost, or not tried". The local network is not affected.

**Test.** `NetcheckTest`, with 24 peers, and with eight dead addresses. On real processes with 24 peers behind 64 kbit/s, no view changed, and 15 were measured.

**Found by** a tester.
