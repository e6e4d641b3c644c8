# B1113: a bridge that ended by itself saved nothing

**Found by** a tester of the clients, a model.

**How it showed.** After `harrow leave` of one `--group`, 81 of 329 acknowledged publications to another never reached a stored session.

**Cause.** Only the signal's hook drained and saved, and the event loop was closed before it ran.

**Fix.** Every way out drains and saves first.

**Test.** `BridgeServiceIT.aBridgeThatEndsByItselfSavesItsSessions`.
