# B210: dials to members that are off fill their site's thin link

**How it showed.** Ten members were at headquarters and ten behind 64 kbit/s, of which nine were switched off. The dials to those took 46 kbit/s of that link, where they had taken 7, and the slowest send to the tenth took 4.3 s, not 0.7.

**Cause.** Since [B61](B61-heal-through-one-pair.md)'s last fix the larger side of a small group tries every missing member too. Its allowance is that of its own uplink, which was fat.

**Fix.** At first it left out those at another site where the view still had a member. That made a heal late if the cut ran through that site and only the larger side could dial, and did nothing for a site where all were off.
Now such a try begins with a bare header of 29 bytes, as a long initiation does (S14), and the initiation follows only when a cookie has come. So nobody is left out (T8).
*Cost:* a heal through one pair takes one more round trip, and two more packets that can be lost. For nine against eleven at 600 ms the slowest of 20 took 7.5 s, not 6.9; with two sites a side, 11.1 s, not 10.5, and 2 were late, not 1.

The test's limit was 1,000 B/s at first, which the first fix missed with 1,483. It is 2,000, a quarter of the thinnest uplink; without the fix the figure is 4,272.

**Test.** `OnePairTest.norDoTheyFillTheLinkOfASiteWhoseMachinesAreOff`: 1,116 bytes a second, and 4,272 without any fix. `evenIfAllOfThemAre`: 750, and 4,400 before. These leave out the IP and UDP headers, which nearly double the small ones.
`evenIfTheCutRunsThroughTheSiteThatTheLargerSideMustDial` failed with the first fix, and so did `orIfTheOneThatWasCutOffHasRestarted`, which a tester met on real processes: nine such heals now took at most 4.7 s, where three had taken over 10. In the first case, on real processes, the dials now took 15 kbit/s, and the slowest send 1.3 s; with the first fix, 11 kbit/s and 1.1 s.

**Found by** a tester.
