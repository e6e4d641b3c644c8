# B2257: a device whose state is from before its first join misses a gap

**A limit.** Found by the store's hunt (`--small 7700120`).

**How it shows.** An author that has not heard of a device keeps a message. The device restarts with a state from before its first join, and meets the author while no witness of that join is in reach.
It is told the author's next message with no `may_have_belonged` before it. The earlier one comes when a witness returns.

**Cause.** `JoinTimes.ownUs` starts afresh, so the device takes itself for a newcomer, and the message for older than its belonging.

**Why no design can mend it.** Take a second run in which the device never started before. Its disk is the same. The author has not heard of it in either, and the witness is away in both, so every frame is the same. There a gap would be false, and a first join is promised none.
Holding the later message back until every absent device has answered would stop a true newcomer's follower for as long as any device is off. What can be known is said: the earlier message is marked when it comes.

**Test.** `LeftOutTest.oneWhoseStateIsFromBeforeItsFirstJoinIsToldOfWhatItSkips` is expected to fail. It passes if the restart keeps the state.
