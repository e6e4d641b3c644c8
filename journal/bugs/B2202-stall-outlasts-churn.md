# B2202: a follower waits on in a calm view

**Found by** the model tester of kept messages.

**How it showed.** After 40 s of short views, a follower waited another 23 s in a calm view with the author.

**Cause.** Its questions had been lost, the gap between them had grown to 30 s, and no view shortened it.

**Fix.** A view that has lasted 2 s has the author asked again. Asking in every view filled a busy link with questions.

**Test.** `BarrierTest.aNewViewHasTheAuthorAskedAgainSoon`.
