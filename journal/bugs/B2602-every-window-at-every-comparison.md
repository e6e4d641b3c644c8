# B2602: a feed with many holes was walked at every comparison

**Found by** the store's hunt (`--small` 74020263 and 74020293), and traced by a model.

**How it showed.** After a burst of 9,000, some of them brief, messages were still lacking when the hunt ended. None was lost: the exchange was advancing by five numbers a round trip.

**Cause.** A feed with more holes than an ask holds is asked for in windows. Each reply began the walk anew over the holes that it had just made. And any later difference, in any feed, walked all of them again. A follower walked a long stretch that it had skipped in the same way, by its author's listings, and rested for a second after each.

**Fix.** The next ask goes on after the last message that came. A window bears its feed's fingerprint, and the walk ends as soon as the holder's is the same. A listing that has cleared a stretch is followed by the next question at once.

**What is left.** 74020293 still fails. All arrives, but only after 4,830 s, since with `--small` an ask fills one hole and a listing names three messages, each in a round trip of 0.3 s or more.
With those two bounds at their real 2,046 and 128, all arrives in time, and so it does in 26200053. So no real node has this wait.

**Cost.** One byte for each feed in an ask, and nine for one with windows.

**Test.** `ManyHolesTest.aFeedThatAgreesIsNotComparedWindowByWindow`, and the one after it.
