# B2257: a device whose state is from before its first join misses a gap

**Open.** Found by the store's hunt (`--small 7700120`).

**How it shows.** An author that has not heard of a device keeps a message. The device restarts with a state from before its first join, and meets the author while no witness of that join is in reach.
It is told the author's next message with no `may_have_belonged` before it. The earlier one comes when a witness returns.

**Cause.** `JoinTimes.ownUs` starts afresh, so the device takes itself for a newcomer, and the message for older than its belonging.

**Test.** `LeftOutTest.oneWhoseStateIsFromBeforeItsFirstJoinIsToldOfWhatItSkips` is expected to fail. It passes if the restart keeps the state.
