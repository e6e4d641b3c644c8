# B1083: one group's search kept the others' from a thin uplink

**Found by** the survey of random networks, in seed 1108.

**How it showed.** Two nodes of a site on 156 kbit/s crashed within 3 s, and five groups put the rest of that site out of their views.

**Cause.** With two neighbours silent, the new head took its site to be cut in pieces, and queued over a hundred dials at once. The probes that its other groups needed waited behind those for over a second.

**Fix.** On a thin uplink a search keeps at most three far probes waiting for the budget (T5). *Cost:* none was measured, since the budget set the pace already. One group of that seed still leaves members out (B62).

**Test.** `SweepTest.aWideSearchQueuesNoMoreDialsThanALimitedUplinkCarries`.
