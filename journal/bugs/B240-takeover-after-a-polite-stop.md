# B240: a twin's takeover is late after a polite stop of the other

**How it showed.** Of two devices of one name, the one in the view got SIGTERM. At 620 ms and 3% loss the other took 7 to 9 s to get in, and over 10 s in 2 of 34 rounds.

**Cause.** The twin gets the link at the verdict on the first ([B91](B91-two-of-one-name.md)). No group watches a peer that has left, and a link that is not watched is given up late.

**Fix.** A link is watched for 10 s after a namesake's dial (L1). *Cost:* heartbeats on that link while a twin keeps dialling.

**Test.** `TakeoverTest.evenOnLongPathsIfTheFirstLeavesPolitely`. In 200 simulated takeovers at 600 ms the median fell from 6.5 to 4.2 s, and the slowest from 9.5 to 6.6 s. On real processes seven took 4.5 to 6.6 s, but for one of 9.1 s.

**Found by** a tester.
