# B2248: an expired message kept its gap `out_of_reach`

**Found by** the model tester of kept messages, from the store hunt's seed 9100263.

**How it showed.** An author that had been frozen withheld an overdue message. The others were told `out_of_reach`, and then neither the message nor another gap.

**Cause.** An expiry made an offer only if its number was the feed's highest, and a later message had expired first.

**Fix.** The expiry of any number up to the highest that was withheld makes an offer.

**Test.** `KeptGapsTest.oneThatWasWithheldIsKnownToHaveExpiredAlthoughALaterOneExpiredFirst`.
