# B2748: after a short pause, a message that was still on its way got `out_of_reach`

**Found by** the model tester of clients.

**How it showed.** In a calm group whose nodes stood still for up to 150 ms, a follower now and then got a gap for a message that came a moment later.

**Cause.** Logging on real processes showed it. A node that hears how far a feed goes asks whether it has already told a younger message of that author. It compared ages even within one feed, and a pause made the told one seem younger than its own successor.

**Fix.** Within a feed only the numbers count. Between two feeds a pause can still mislead, if both have messages within that time.

**Test.** `OvertakenTest.noMessageOvertakesALaterOneOfItsOwnFeed`.
