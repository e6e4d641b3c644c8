# B2468: after a pause, expired messages were told as surely fresh

**Found by** the model tester of the core.

**How it showed.** A node was paused while programs read its log. Over a thousand messages that had expired were then told with 13 s of `fresh_ms`.

**Cause.** The time left is worked out when a page is read, and `clock_ms` is the time when it is told.

**Fix.** `Pages` takes all the time for which a read was under way off `fresh_ms`, for messages and values. A page from before a pause is read again, so that what has expired is left out. *Cost:* `fresh_ms` is lower by the read's wait for the disk.

**Test.** `StoreQueueTest.aPageThatWasReadBeforeAPauseIsReadAgain` and `andOneThatHasWaitedIsLessFresh`.
