# B998: commands wait for ever at a frozen node

**Found by** a model that read every wait of `pub` and `status`, which had each once hung for a minute on a very busy machine.

**Cause.** Only the greeting had a bound. A dial waits while the socket's queue is full, which clients that dial again soon see to. And after the greeting nothing noticed that the node had stopped running.

**Fix.** The greeting's 10 s now cover the dial. A command that should end asks for a fresh greeting every 2 s, and exits with 1 if none comes. `pub` first waits out its hold, and its input. `sub`, `chat` and `--watch` go on waiting.

**What is not known.** Whether those two hangs were these. On one core with two nodes and eight commands at once, over 1,300 runs each ended within 8 s.

**Test.** `FrozenNodeIT`.
