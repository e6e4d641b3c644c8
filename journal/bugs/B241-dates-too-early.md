# B241: dates were too early throughout a view that began late at the sender

**How it showed.** A member got its install 2 s late. For the rest of that view its messages were dated about a second too early at the others. With [B237](B237-expiry-stops-counting.md)'s fix, a fresh publication with a shorter expiry would not have been heard.

**Cause.** O17 took it that a view begins at most 1 s later at the sender than at the receiver.

**Fix.** The receiver allows for as long as the view took to settle there, if that is more, since by then it has begun everywhere. Until then a message is dated by its arrival. *Cost:* in a view that was slow to settle, as much more of a wait in the network goes uncounted ([B131](B131-first-stamp-read-late.md)).

**Test.** `LateBeginningTest`.

**Found by** review.
