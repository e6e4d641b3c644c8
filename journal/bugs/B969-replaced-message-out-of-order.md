# B969: a replaced message was followed out of order

**How it showed.** A follower was told a keyed message after a later one with another key, and then its replacement.

**Cause.** Its author had replaced it while its live copy was on its way, and so did not list it when it was asked what was still to come (H6).

**Fix.** The author lists such copies too.

**Test.** `AuthorOrderTest.aReplacedMessageThatStillComesLiveKeepsItsPlace`.

**Found by.** The store's hunt, seed 21908.
