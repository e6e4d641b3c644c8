# B29: a node or bridge whose log was not being read stopped dead

**How it showed.** After Ctrl-S on its terminal, a node answered nobody from its next view on, and SIGTERM ended it late with 143. A bridge
with an unread pipe kept its subscribers and gave them nothing.

**Cause.** Both wrote to standard error on their one thread.

**Fix.** `Spool` writes from a thread of its own, holds up to 1 MiB, and counts what it drops. Netty's warnings go the same way. It costs a
thread, a line may trail its event, and an exit waits up to a second for a log that is not read.

**Test.** `ScarcityIT.aNodeWhoseLogIsNotReadGoesOn` and `aBridgeWhoseLogIsNotReadGoesOn`; `SpoolTest`. In the first cases the node stays in
its view and exits 0, and the subscriber gets its message.

**Found by.** Review.
