# B444: `receipts --watch` waited for ever

- **Found by** the `library` tester, a model.
- **How it showed.** It said nothing once its message had expired or been replaced. `pub --file` waited in the same way.
- **Cause.** The library swallowed the error that ends a subscription.
- **Fix.** `Subscription.ended` gives it, and both commands exit with 1 and the reason.
- **Test.** `KeepingTest.aWatchThatTheNodeEndsSaysWhy`, `KeptCommandsIT.aWatchOfReceiptsEndsWhenItsMessageIsReplaced`.
