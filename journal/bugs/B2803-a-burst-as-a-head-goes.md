# B2803: a burst as a site's head went made its key late

**Found by** the model tester of the core.

**How it showed.** On an idle link of 2 Mbit/s, a client wrote 2.9 MB to twelve groups as the far site's head was revoked. That site's key took 5 to 13 s.

**Cause.** The burst was too young to count as a backlog. With the far child gone no link held the numbering back, and each group numbered all that its own limit allowed.

**Fix.** On an ample path, while a member is out of the tree or a far child is suspect, a group keeps the pace that it had, and may get ahead by half a second of that and of its share of the way (`Momentum`, O8). The tester's case now takes 1.4 s.
*Cost:* a burst that begins during a fault waits for the next view. In simulation, a crash under such a burst took up to 0.4 s longer.

**Tests.** `BacklogBeforeKeyTest.orGoesJustAfterABurstOnAnIdleLink` and the one after it.
