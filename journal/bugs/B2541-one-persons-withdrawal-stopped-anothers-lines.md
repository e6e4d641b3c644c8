# B2541: on a shared phone, one person's withdrawal stopped another's lines

**Found by** a model tester of the fixes to TAK and the page.

**How it showed.** Two people each had a tab. When one was withdrawn, the other's waiting line said "Not sent. This phone had no invitation.", and never went by itself.

**Cause.** The fix of B2199 marked every line on the phone, since a page that is refused at its opening is not told whose token it has.

**Fix.** The phone notes whose its token is when the server greets it. A refusal marks only that person's lines and those of the tab's own person. If there is no such note, as after an upgrade with no greeting since, it still marks all.

**Test.** `UnsentLinesIT.aWithdrawalStopsNoLineOfAnotherPersonOnThePhone`. The test after it guards B2199 for a page that is opened after the withdrawal.
