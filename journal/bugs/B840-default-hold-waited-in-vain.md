# B840: under lasting overload, a send waited all its 30 s to be refused

**Found by** the `stress` tester, a model.

**How it showed.** With more offered than the group carried, every send with the default hold waited the whole of it, and then went out stale or was refused. The socket promises a refusal at once.

**Cause.** A wait was foretold from one sample, which is believed for 10 s. So nothing was foretold of a longer hold.

**Fix.** `Drain` measures how fast a standing queue goes out, leaving aside waits for a view. An overload is expected to last twice as long as it has so far, so refusals begin after 15 s, and a burst that fits its hold loses nothing (O8).
*Cost:* a client that sends again whatever is refused is refused more often: 358,000 times against 223,000 in one simulated storm of 96 nodes at 1.6 times its load.

**Test.** `LastingOverloadTest`.
