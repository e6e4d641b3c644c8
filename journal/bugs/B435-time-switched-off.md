# B435: time switched off (open)

**How it shows.** An order for an hour passes as fresh a day later, if its holder has been off. So does a value. A wait for a hung disk did the same, and now counts.

**Cause.** Only time that has surely passed counts.

**What was tried, and undone.** The wall clock's advance over a reboot lowered `expires_ms`, as far as the time of sending bore it out. But a device without a battery clock sends with a slow clock, and has it set right at its next boot. Its fresh message was then told with no time left, and the bridge dropped it. That is a loss in plain use, and worse than a late expiry. A first version compared two clocks that were in truth one, and failed sooner.

**Why no holder can mend it.** Take two histories. In one, a node sends, is off for a day, and boots. In the other its clock is a day slow; it sends, reboots at once, and has its clock set. Its disk, its uptime and its wall clock end the same, and so does all that it says to others. The first asks for an expiry, and the second forbids one.

Two kinds of witness could tell some such cases apart, and neither is used. A holder that stayed on knows that the message has expired, but on its unsigned word one stolen member could delete any message everywhere. A member that had seen the author's uptime could date what was signed in that boot, but a paused virtual machine would then expire its messages early.

**Test.** `ExpiryTest.aClockThatIsSetRightAtARebootAgesNothing` and `aWaitForTheDiskCounts`. `OpenStoreBugsTest` has the message and the value, which are expected to fail.

**Found by.** A model that read the documents against the promises. The `b2-store` tester, a model, found the loss.
