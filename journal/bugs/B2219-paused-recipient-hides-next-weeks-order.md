# B2219: a recipient whose uptime stood still hides next week's order

**Found by** the model tester of the store's fixes. It came with B2186.

**How it showed.** An order was sent again under its token eight days later, rightly as a new message. A recipient on a machine that had been saved meanwhile told nobody of it, and raised no gap.

**Cause.** Within one boot, the recipient's uptime alone made any copy a repeat.

**Fix.** That holds only while its own wall clock agrees. So a repeat is told twice if the author's clock and the recipient's both leap by over a day between the copies. A loss is worse than that.

**Test.** `TokensTest.aRecipientWhoseUptimeStoodStillIsToldNextWeeksOrder`.
