# B2141: a follower stalls on messages that its node holds

**Found by** the model that checked the promises in runs with many faults, and traced by the model tester of kept messages.

**How it showed.** An author restarted while another device joined or left every 0.7 s. Most followers got none of its 60 orders until that ended. Under the same churn, with a device away, sends with a token waited and were refused. Three other forms are B2200, B2202 and B2203.

**Cause.** The author's word counted only once the *present* view's echo had come, and each new message moved a reader's wait on to the present view. No view lasted that long. Polls of another view were dropped, and the 10 s after which a partial echo is passed on began anew with each view.

**Fix.** Every wait is for a fixed past ([barriers](../barriers.md)). Polls outlast their view, and so does the wait for a partial echo. Under such churn a send with a token goes by the exchange, and not live.

**Test.** `BarrierTest.aRestartedAuthorsMessagesAreToldThoughViewsKeepChanging`, `norDoNeighboursThatComeAndGoHoldTheEchoUp` and `aSendWithATokenDoesNotAwaitACalmView`.
