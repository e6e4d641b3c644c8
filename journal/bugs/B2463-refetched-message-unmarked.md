# B2463: a message that was fetched again came out of order, unmarked

**Found by** the model tester of the core.

**How it showed.** After one damaged row, new followers and consumers were told "cancel" and then "go", with no gap and no mark.

**Cause.** The copy takes a new arrival, for the readers that have passed its hole. The `damaged` gap ends once it is back.

**Fix.** `Holes` remembers the old arrival, so a message that has moved past others is told as `unordered`. It cannot keep its place, or those readers would never get it.

**Test.** `IndexDamageTest.aMessageThatIsFetchedAgainSaysThatItIsOutOfOrder`.
