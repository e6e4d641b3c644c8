# B121: two publishers on one retained topic made QoS 0 messages repeat

**How it showed.** Two clients of one bridge published 200 retained lines each at QoS 0, with no fault. A subscriber got 551.

**Cause.** B79's fix stamps a value on arrival, but each client's outbox has its own pace. One that was overtaken was taken for a resend,
and its successor was offered again.

**Fix.** `Turns` lets each topic's retained publications out in the order of their stamps. It costs waiting: one waits for another client's
earlier ones on its topic, and so for that client's backlog, even in another group.

**Test.** `WireTest.twoPublishersOfOneRetainedTopicMakeNothingRepeat`. In the first case the subscriber now gets 400, each once.

**Found by.** A tester, who was trying to break B79's fix.
