# B162: one echo that straddles a change of route makes a link crawl

**How it showed.** After B68's fix, `regressions/hunt-1052531` failed 18 draws of 60, against about 2 before. Its route goes from 600 ms to 5 and back. One link then carried 2 kB a round trip for 12 s, and its group waited for it. The sequencer's former haste had made up for that.

**Cause.** That link was cut meanwhile, and its only short samples were of packets under way at the change: short out, long back. So the base of one direction was 300 ms too low, which looks like a queue. A longer route is recognised only by a rise both ways (L2).

**Fix.** A steep fall of a least delay is undone if no later sample bears it out, and four are as before. It costs nothing that was measured.

A tester then found that a fall in both directions could be undone in one alone, which made a busy link crawl for 20 s. Such a fall is now believed, and its end is left to the rule for longer routes.

**Test.** `RouteChangeTest`. The scenario now fails no draw of 60.

**Found by** review.
