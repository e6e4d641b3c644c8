# B2801: a stranger's offer hid the way to the rest of the view

**Found by** the survey, in network 887541498, which also left a member out at `ae18ae94`.

**How it showed.** After overlapping cuts of 1.8 s, a member made a view by itself, although it had been in touch with its view for 2.5 s.

**Cause.** It looked only at the best offer of a better tree. That came from a root which its own view did not list, and which it must not follow while it mends. The next best would have done.

**Fix.** `Offers.betterTree` chooses among those that may be taken. The same mistake kept a member from giving up a roll call. With the fix switched on from that moment, the member attached at once. It costs nothing.

**Test.** `NobodyLeftOutTest.evenIfAStrangerOffersABetterRoot`.
