# B436: no gap after seven days (open)

**Found by** a model that read the documents against the promises.

**How it shows.** A device that returns over seven days after a message expired is told of no gap. Nor is one whose file expires half fetched.

**Cause.** An empty feed is offered for seven days only.

**Test.** `aDeviceThatWasAwayForLongIsToldOfAGap`, expected to fail.
