# B1081: one lost packet ended a search

**Found by** the survey of random networks, in seeds 1049 and 1280.

**How it showed.** After a clean split, a new root made a view without a site that it could reach. The site was back in the next view, and had missed what was said meanwhile.

**Cause.** A search waited one round trip for its first try. [B876](B876-searches-give-up-on-the-living.md) had it wait for the second only if the peer had been heard. In one seed the answer was lost, and in the other the dial.

**Fix.** It always waits for the second try (T5). *Cost:* a search for members that are really gone takes 250 ms longer. It runs beside the wait for the verdict, which hides most of that.

**Test.** `SweepTest.soIsOneThatIsNot`.
