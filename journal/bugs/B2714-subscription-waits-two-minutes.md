# B2714: a new MQTT subscription waits two minutes after two heals

**Found by** the model tester of this round's fixes. It came with the fix of [B2204](B2204-stale-values-after-a-heal.md).

**How it showed.** A second member came back while the first one's values were still arriving over 64 kbit/s. A client that subscribed then waited 114 s for a value that the node had always had. The promise is a minute at most.

**Cause.** `Heal` kept one deadline, for its question to the node. A subscription that needed the next question began its minute only when the first was over.

**Fix.** Each held subscription also has a deadline of its own, a minute after it was made. One that joins a wait which is under way still ends with it, and so sooner. The cost is that a subscription behind two heals can get an old value first, as any can after its minute.

**What that left.** A held subscription heard each of the other side's values twice, as news and then as retained. So did one that waited for a starting node. No set of what each has heard is needed: the bridge numbers its news, a value keeps its number, and a filter keeps the count at its making. What was news since then is left out. Such a value has no retain flag, as at any broker that gets it after the SUBSCRIBE. A reconnection forgets the counts, since nothing of QoS 0 is kept for a client that is away.

**Test.** `RetainedTest.aSubscriptionBehindAnotherHealsWaitCountsItsMinuteFromWhenItWasMade`, `aSubscriptionThatWaitsGetsEachValueOnce` and the one after it.
