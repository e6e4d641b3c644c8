# B210: dials to members that are off fill their site's thin link

**How it showed.** Ten members were at headquarters and ten behind 64 kbit/s, of which nine were switched off. The dials to those took 46 kbit/s of that link, where they had taken 7, and the slowest send to the tenth took 4.3 s, not 0.7.

**Cause.** Since [B61](B61-heal-through-one-pair.md)'s last fix the larger side of a small group tries every missing member too. Its allowance is that of its own uplink, which was fat.

**Fix.** It leaves out those at another site where the view still has a member (T8).
*Cost:* if the cut runs through that site, and only one pair can meet, and only the larger side can dial, the heal is again found by chance.
A site where all of a group's members are off still draws those dials, which other users of its link will feel. So does any site from a side that is no larger than what it misses, as before.

The test's limit was 1,000 B/s at first, which the fix missed with 1,483. It is 2,000, a quarter of the thinnest uplink; without the fix the figure is 4,272.

**Test.** `OnePairTest.norDoTheyFillTheLinkOfASiteWhoseMachinesAreOff`: 1,483 bytes a second, and 4,272 without the fix. On real processes the dials took 11 kbit/s, and the slowest send 1.1 s.

**Found by** a tester.
