# B2600: a message that its author had lost was skipped without a gap

**Found by** the store's hunt (22002501), and traced by a model.

**How it showed.** Damage took an author's copy of its first message. A follower elsewhere was told the later ones, then perhaps a gap, and a minute later the first, with no mark.

**Cause.** Three ways round one rule, that a gap comes before the message which skips it.

1. On its author's word a keyed message was told at once, and its gap was put off until the members had given all, since what is lacking there has mostly been replaced.
2. Only the *end* of another feed was looked at. A message that named a lacking predecessor in the middle of one passed nothing, and neither did the next of that feed, which followed a told message.
3. An author that found the damage while it listed its messages called that one replaced. Then no gap ever came.

**Fix.** `KeptGaps.endBefore` gives, for every feed of the author and the message's own too, the last number that is surely earlier. `AuthorOrder.maySkipTo` holds a message until each lacking number up to there is explained, or the members have given all. So the gap is never put off, and that branch is gone. A listing is made again if it met damage.

**Cost.** A skip that the author's few words do not explain waits for a barrier as well. In return, a message that another member holds now comes in order, and needs no gap.

**Test.** `DamagedAuthorTest`, which has each way, and that seed in `HuntTest`.
