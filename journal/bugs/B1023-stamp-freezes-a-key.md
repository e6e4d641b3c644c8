# B1023: a stamp far ahead freezes a key (open)

**Found by** a model, in [attacks on the store](../attacks-on-store-and-register.md).

**How it shows.** After a value that is stamped over 10,000 years ahead, puts of that key are refused until its author is revoked. The refusal names it.

**Cause.** A stamp has 64 bits, so there is a last one, which nothing beats.

**Tried, and undone.** Nodes refused records over 9,600 years ahead. A liar then stamped between two nodes' bounds, whose clocks differed by a year. An honest put over that value was confirmed at one node, and the other would not take it. A loss that nobody is told of is worse than the refusal.

**Why it is open.** A bound that all share has a last stamp, and one that follows each node's clock divides them. Stamps of any length need another format. A put now [signs what it had seen](../a-value-for-each-writer.md), so a lower stamp could win by naming the higher. But programs keep the highest stamp, and one that is behind would never let go of it.

**Test.** `StampsTest.noStampFreezesAKey`, which is expected to fail.
