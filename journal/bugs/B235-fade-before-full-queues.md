# B235: a fade that is followed at once by full queues ends a view

**How it showed.** Two real nodes were 640 ms apart. After each fade of 0.45 s both ways queued for 1.95 s, and nearly every time the pair split.

**Cause.** The first probe that gets through is answered 0.45 + 2 × 1.95 + 0.64 = 4.99 s after the fade began. The verdict comes before that (L7, L9).

**Fix.** None was tried, since none can keep promise 6. Until that answer comes, a node hears just what it would if its own way out had been cut when the fade began. In that case it must have a new view after 5 s, and the verdict has to leave time for the roll call.
A longer wait would trade this needless view for late splits.

**Test.** `FadeBeforeQueuesTest` is expected to fail.

**Found by** a tester, and the promise check.
