# B514: SIGTERM during a node's start exits with 143

**How it showed.** A node got it one second after its start.

**Cause.** The hook was added only once the node was ready.

**Fix.** `Node.run` adds it first. Until the node is ready it has nothing to leave, and exits with 0 at once. A signal in the moment before `Node.run`, while the JVM starts and reads the settings, still gives 143.

**Test.** `LifecycleIT.aStopThatComesDuringTheStartExitsWith0`.

**Found by** the `operator` tester, a model.
