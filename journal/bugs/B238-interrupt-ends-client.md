# B238: a listener's interrupt flag ended the client

**How it showed.** A listener set its thread's interrupt flag, as the usual `catch (InterruptedException)` does. The client lost its node, never dialled again, and refused every send.

**Cause.** The flag closed the socket at the next read, and the wait before a dial took it for `close`.

**Fix.** The reading thread clears the flag before each read, and only `close` ends it. It costs nothing.

**Test.** `ClientTest.aListenerThatLeavesItsThreadInterruptedEndsNothing`. In the first case the next send is now stable.

**Found by.** A tester.
