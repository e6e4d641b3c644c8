# B440: a kept message that was only written to a socket counted as had

- **Found by** the `clients`, `library` and `record` testers, each, a model.
- **How it showed.** `sub` lost waiting messages at `--count`, at SIGTERM with a busy reader, with a mistyped second group, and when its node was killed. The Python example and a closed client swallowed them for every later program.
- **Cause.** The node kept one cursor for all clients, and moved it without any word from them.
- **Fix.** Named consumers acknowledge each id: see [the decision](../consumers.md), which has the costs. The library acknowledges after its listener, and writes that out before it closes. The node reads the last acknowledgements of a client that has closed.
- **Test.** `ConsumersTest`, `KeepingTest`, `KeptCommandsIT.eachSubGoesOnWhereTheLastEndedWhateverOthersHaveRead`.
