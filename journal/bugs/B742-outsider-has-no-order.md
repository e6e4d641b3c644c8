# B742: a follower outside the view stalled, or lost the order

**How it showed.** One replaced message held back all of its author's later ones. One short-lived message let them all through, in any order.

**Cause.** An outsider could ask nobody, and went by the first expiry.

**Fix.** A member's offer says whether it has all that its view holds, and a reply says if that has changed since. The expiry counts only once the members have given all that they have.

**Test.** `OutsiderTest.aReplacedMessageHoldsUpNoneOfItsAuthorsLaterOnes`.

**Found by.** A tester of the fixes, a model.
