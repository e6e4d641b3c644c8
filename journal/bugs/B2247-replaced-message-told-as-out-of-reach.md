# B2247: a replaced message was told as `out_of_reach`, in a calm group

**Found by** the model tester of the record.

**How it showed.** Of three messages with one key, the second got no live copy and the third replaced it. Six followers got over 30 gaps for 24 such bursts.

**Cause.** The author's listing let the third through. The word that the second was replaced travelled only by the exchange, and the gap was judged before that had run.

**Fix.** The listing also gives, for each keyed feed, the numbers after the last that the author has lost or seen expire. Any of those that it does not list was replaced.
*Cost:* about 12 bytes a keyed feed in a listing, which changes the wire.

**Test.** `KeptGapsTest.oneThatHadNoLiveCopyAndWasReplacedIsNone`.
