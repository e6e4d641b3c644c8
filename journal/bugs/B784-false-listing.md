# B784: a device that a stolen member has listed is named as missing

**Closed since.** The node cannot know, and now says so: such a device is `unconfirmed` until its signed join comes. It stays among the missing, since programs take an empty, complete list to mean that all were reached. The test is `CorroborationTest.aDeviceThatItListsFalselyIsOnlyUnconfirmed`. The rest was written while it was open.

**Found by** a model that read the documents.

**How it showed.** A member adds an enrolled device to its answer. Every member then misses a device that never joined.

**Cause.** A view lists a joiner without its signature, so a false listing looks like a joiner that was lost before its registration spread.

**Why it is open.** Not naming such a device was tried, and was B472: lists were called complete without a lost one, and nothing was kept for it. Asking the device does not help, since it may be off or have lost its disk.
That leaves a signature with each listing. It needs a new version of the wire, because a liar could otherwise pass its victim off as a node of an earlier build. It would also put 19 kB ahead of the first key of a group of 300, which is 2.4 s on each hop of 64 kbit/s. That was not built.

**Test.** `CorroborationTest.norCanItHaveADeviceMissedByListingIt`, which is expected to fail.
