# B515: the page cuts off a download that takes over a minute

**How it showed.** At 1 Mbit/s the server closed after 11 of 16 MB.

**Cause.** A file is one write, and the idle timer counted only finished ones.

**Fix.** It now watches a write's progress.

**Test.** `SlowAnswerTest`.

**Found by** the tester of the clients, a model.
