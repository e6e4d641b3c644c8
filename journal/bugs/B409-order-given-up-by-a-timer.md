# B409: a follower had "cancel" before "go"

**How it showed.** With the author in view, `follow` broke its order across priorities, on thin links, and after a root's crash. An urgent order also expired while it waited behind bulk ones.

**Cause.** A message waited 2 s for its predecessor if the exchange seemed settled, and 60 s if not. The exchange leaves out what is in flight, and so seemed settled.

**Fix.** A node asks the author what it has for it, or waits for every member's echo if the author is away: see [the decision](../author-order.md). A waiting message does not expire, and is told with no time left.

**Test.** `AuthorOrderTest`.

**Found by.** The `library`, `record` and `store` testers, all models.
