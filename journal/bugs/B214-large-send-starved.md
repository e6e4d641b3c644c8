# B214: a large send waited for as long as smaller ones kept coming

**How it showed.** One thread streamed sends of 1,400 bytes over 1 Mbit/s. Another's `send` of 60 kB, to the same group, had not returned after 45 s.

**Cause.** The library's `Room`, which B199's fix added, had no queue. Each outcome freed 1.5 kB, which the stream took at once.

**Fix.** Waiters are served in order, but a group that is full holds up no other. It costs a small send a wait behind an earlier large one of its priority.
At first each outcome woke every waiter, and each walked the queue. With 10,000 threads in `send` that starved the reading thread, and the client was put out as `slow`. Now each group has its own queue, and only a waiter that has room is woken.
Those threads now have 114,000 sends confirmed in 25 s, where they had a few hundred (`RoomTest.aWaiterIsNotWokenForRoomThatIsNotItsOwn`; one run).

**Test.** `RoomTest`. In the first case `send` now returns after 0.5 s, and is stable after 6.8 s (one run).

**Found by.** A tester.
