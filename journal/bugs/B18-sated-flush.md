# B18: when the memory ration ended a view, connected members missed messages

**How it showed.** Under heavy traffic in 16 groups, 1,114 messages were `partial`, missing a member that was up and connected throughout.

**Cause.** A view that has spent its ration drops frames, which its parent takes as delivered. In the flush the parent sent a follower nothing again, and the follower never asked.

**Fix.** A view remembers that it has dropped a frame, and its flush then asks the caller too. A neighbour serves one such request in an attempt, so a child that lies can draw one tail, where it could draw none.
A tester then found that a courier in that state also dropped what it was to pass on, and those it was for never asked. It now still does its errands.

**Test.** `SatedFlushTest`, for a head, a leaf and a courier. The case of 16 groups that first showed it passes too.

**Found by** review.
