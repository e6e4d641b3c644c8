# B2255: a message that had expired on its way was told as `out_of_reach`, and never as `expired`

**Found by** the store's hunt with small bounds, in seed 74020189. Seed 90003 of the record's model tester fits it, and was not run again.

**How it showed.** A brief message expired while its live copy was held. With its author present, the others were told `out_of_reach` before the next message. The gap `expired` came only with some later offer.

**Cause.** The author's listing said that it had nothing earlier, and not why. An expiry made no offer unless a reply had withheld the message.

**Fix.** The listing names the last ranges that have expired (`Fates`), and a reply those that it withholds because their time is over. The expiry of a message that no other device is known to have makes an offer.
The first fix of B2246 raised its gap at once, and so made this commoner. Such a message now waits for the listing too.
*Cost:* a few bytes in a listing, and up to one offer a second from an author whose messages expire before their receipts come.

**Test.** `KeptGapsTest.oneThatHadNoLiveCopyAndHasExpiredIsNotOutOfReach`, the one after it, and `aHolderThatWithholdsOneSaysAtOnceThatItHasExpired`.
