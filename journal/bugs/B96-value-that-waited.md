# B96: a retained value that waited at a paused node replaced one that was published 8 s later

**How it showed.** `open` was published at ana's bridge while her node was paused, and `shut` at ben's 8 s later. She resumed, `open` went
out in the merged view, and both bridges retained it.

**Cause.** What is delivered during a round of comparison was taken for younger than anything that is sent again in it.

**Fix.** Only the publishing bridge knows the true age, so it alone decides: when a value that was dated in this round is over a second
younger than its own, it sends that value with `undoes`, and every bridge restores it. Subscribers hear the late value and then the right
one. It costs one more field, and one message for each such topic. If the view ends before that message is delivered, the late value stays.
[B127](B127-round-cut-short.md)'s fix has since replaced this one.

**Test.** `ReconciliationTest.aValueThatWaitedAtItsNodeDoesNotBeatALaterOne`, at each step of the round, and the three tests after it. In the first case
both bridges now retain `shut`, four times of four.

**Found by.** A tester, who was trying to break B6's fix.
