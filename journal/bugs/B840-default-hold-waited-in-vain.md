# B840: under lasting overload, a send waited all its 30 s to be refused

**Found by** the `stress` tester, a model.

**How it showed.** With more offered than the group carried, every send with the default hold waited the whole of it, and then went out stale or was refused. The socket promises a refusal at once.

**Cause.** A wait was foretold from one sample, which is believed for 10 s. So nothing was foretold of a longer hold.

**Tried, and undone.** A queue that had stood for 15 s was judged by how fast it had been going out. That refused an open flood's excess in time, but a tester found that it lost messages in plain use:

- `harrow pub` with a long file on 256 kbit/s had 846 of 1,714 lines refused, where none had been. It keeps 512 sends open, so its queue always stands. One dip in the rate displaced the oldest, which freed its window for the next, and so on through the file.
- Bulk has a rate of nothing while it yields, so 7 of 28 reports were refused beside a burst of 23 s.

Clients that send again were also refused 60% more often in a simulated storm. A late refusal is the smaller harm.

**Tried again, and undone.** A wait was foretold only for a queue that had been served, and yet had *grown*, in three periods of 5 s. No more were refused than it was gaining. That passed the test, and both uses above. A tester then found two more losses:

- A steady producer with a window of 512 had 807 of 2,025 sends refused, where none had been. The refusals kept its window from filling, so it never slowed down.
- Sends that waited for `min_members` passed for growth, and another client lost 5 of a burst.

The second could be mended, but the first is in the idea. Until its window is full, such a client sends just what a flood does. Refusing only what is sure to expire would spare it, but the rate over the next 30 s is not known so well.

**Fix, for floods of up to about three times the rate.** A client is refused at once if its queue has set a record in each of three periods of 5 s, and the send would need over seven eighths of its hold. The rate is the median of those periods.
The best rate was tried first, and let sends expire. So did the rate of sealing, which varies by a fifth, so sends count when they are numbered.
In one draw a client with a full window passed for growing, and each refusal then brought its next send. So sealed sends count as queued, and no more is refused than twice the growth.
*Cost:* a steady producer whose window would fill only at a wait of 26 to 30 s now loses its excess, where it would have been slowed.

**Still open.** A steeper flood has more than a hold's worth queued before 15 s are over, and bulk has no rate of its own. A `hold_ms` of under 10 s tells the node that a client prefers prompt refusals.

**Test.** `LastingOverloadTest.theExcessIsRefusedBeforeItsHoldRunsOut`, and `ThinJoinerTest`. `soIsThatOfASteepFlood` is expected to fail. The others there guard the plain uses.
