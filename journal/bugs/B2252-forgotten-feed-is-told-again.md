# B2252: a feed that had been forgotten was told again

**Found by** the model tester of kept messages, as a lead.

**How it showed.** A visitor was switched off for a month with a kept message. When it came back, a member that had told that message and seen it expire told it again.

**Cause.** An empty feed is forgotten after two weeks unless a recipient is still owed word of it, and a visitor is owed nothing.

**Fix.** A forgotten feed leaves a note of the numbers that it had had and that had expired, which it takes up again if it is learned afresh. The holder then hears of the expiry too.
*Cost:* a note of some ten bytes for each of a group's last 16,384 forgotten feeds.

**Test.** `FinalFateTest.aVisitorThatWasOffForWeeksBringsNothingOfAForgottenFeedBack`.
