# B435: time switched off (a limit without a witness)

**How it shows.** An order for an hour passes as fresh a day later, if its holder has been off. So does a value. A wait for a hung disk did the same, and now counts.

**Cause.** Only time that has surely passed counts.

**What was tried, and undone.** The wall clock's advance over a reboot lowered `expires_ms`, as far as the time of sending bore it out. But a device without a battery clock sends with a slow clock, and has it set right at its next boot. Its fresh message was then told with no time left, and the bridge dropped it. That is a loss in plain use, and worse than a late expiry. A first version compared two clocks that were in truth one, and failed sooner.

**Why no holder can mend it.** Take two histories. In one, a node sends, is off for a day, and boots. In the other its clock is a day slow; it sends, reboots at once, and has its clock set. Its disk, its uptime and its wall clock end the same, and so does all that it says to others. The first asks for an expiry, and the second forbids one.

**Fix, where a holder stayed on.** That one knows that the message has expired. On its unsigned word alone, one stolen member could delete any message everywhere. So it takes both signs: the word, and the node's own wall clock (`TimeOff`). Values had such a witness already, since an expired copy beats the others.

The word is the very numbers. The highest one, which was passed on already, would not do: a brief message would condemn a lasting one before it, at any node whose clock had been set. Recipients save the word and pass it on, so a device that only ever had the gap takes no stale copy either.

*Cost:* about 6 bytes in a reply for each feed of which something has expired. After a reboot a node asks to hear of every feed that it holds.

**The doubt is told.** [`fresh_ms`](../kept-messages-say-what-is-known.md) is 0 once a holder has been rebooted, which `FreshnessTest` shows.

**A limit** until the word comes, which is never if all holders were off. A copy that is only part of the way through its life is not aged either. A member that had seen this node's clock before the reboot could measure the time off against its own uptime. That was not built: it needs the same two nodes to meet on both sides of the reboot, and every row to be written again.

**Test.** `ExpiryTest.aClockThatIsSetRightAtARebootAgesNothing` and `aWaitForTheDiskCounts`, and for the witness `timeSwitchedOffCountsOnceAMemberHasSeenTheMessageExpire` and the three after it. `FreshnessTest` asserts what is told without one.

**The second reading** found no way to tell the two histories apart: a battery clock's own count can be set too, and a peer that was off knows no more. It did find one false word, since a retained MQTT message bore its most time left with no mark. It now has the same mark as a kept one.

**Found by.** A model that read the documents against the promises. The `b2-store` tester, a model, found the loss.
