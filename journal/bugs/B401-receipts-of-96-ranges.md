# B401: receipts never named a device that had the message

**How it showed.** A returning device held all 151 keyed messages. A minute later it was still owed 54, and their author called itself their sole holder.

**Cause.** Replaced messages leave holes, and a receipt covered only the highest 96 ranges.

**Fix.** A receipt that cannot cover all covers the ranges from the number asked about downwards. The asker then polls for what lies below. It costs a round trip for each 96 ranges.

**Test.** `ManyHolesTest.receiptsCoverMoreRangesThanOneOfThemHolds`.

**Found by.** The `review` tester, a model.
