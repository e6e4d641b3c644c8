# B153: `pub` exited 0 for lines that `sub` altered or dropped

**How it showed.** Two lines began with the same `[once UUID] `. `sub` printed the first without its beginning, and not the second.

**Cause.** As in B124, receivers took that for the mark of a resend.

**Fix.** The library refuses such a payload, unless it is sent with resends and so gets a mark of its own in front. To add one unasked would
alter it for receivers that read the socket.

**Test.** `ClientTest.aPayloadThatBeginsLikeAMarkIsRefusedUnlessItGetsOneOfItsOwn`.
In the first case `pub` now exits 1.

**Found by.** A tester.
