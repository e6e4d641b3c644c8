# B1052: a thin root kept its group although ample sites hung from it

**Found by** the survey of random networks with floods: three of its five failures had such a root.

**How it showed.** A root on about 250 kbit/s stayed through several merges, beside sites of 6 to 15 Mbit/s. A crash then took 7.8 s, and a leave 5.5 s.

**Cause.** The root judged its children by the rate that it uses for couriers. Of a peer that has met no limit, that is a quarter of what the peer says, since slow start overstates.
But the widest sites are just those that have met none, and what they say comes from packet trains (L18). So a nominee needed 6 Mbit/s, where T1 says 1.5.

**Fix.** What a child's site has measured or declared counts in full.
That alone spoilt another network. It nominated a dish at 572 ms although a site at 91 ms was as wide, and the heal took 12.6 s. So the nearest of the widest is chosen, and that heal takes 6.4 s.
*Cost:* more groups hand their root on, once, which adds a round trip or two to that merge.

**Test.** `RootHandoverTest.soItDoesIfThatHasFourMegabits`, `NearestNomineeTest`.
