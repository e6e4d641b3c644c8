# B19: an `unknown` message was delivered by a member that `moved_with` names

**How it showed.** In about one random schedule of 3,000.

**Cause.** That member answered the roll call, and was cut off before its install. It then met another side, which held the message. `moved_with` speaks of members that install the view, and this one never does.

**Fix.** None; `docs/client-api.md` now says it outright. The sender cannot know, when it installs, who else will: the last frame of any exchange can be lost.
So the only remedy is at the member, which would have to deliver nothing more of a view once it has answered a roll call whose end it does not hear. It would then miss messages after every abandoned roll call, and could not move together with those who have them.
That would lose messages that are delivered today, to keep a promise stricter than the one that is made. It was reasoned through, and not built.

**Test.** `UnknownYetDeliveredTest`: the member never installs the sender's view, and the case that it delivers nothing is expected to fail.

**Found by** review.
