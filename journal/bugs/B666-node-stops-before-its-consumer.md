# B666. A busy consumer that outlives its node repeats what it handles meanwhile

- **Found by** a tester of the fixes, a model.
- **How it showed.** A node and then a slow `sub` got SIGTERM. The next `sub` printed 225 of 1,000 messages again. None was lost.
- **Cause.** The client went on with what its socket held, and its acknowledgements reached nobody.
- **Fix.** A node that stops politely removes its socket's file, which the library can see ahead of its backlog. It then leaves the stored messages to the node's next run, and the node waits up to 2 s for the one that is in hand. If somebody else has removed the file, the node's answer to a question comes before any `left`, and the library goes on.
- **Rejected.** Stopping at the first failed write would withhold orders after a crash, from which the node may never return. So the test that asked for that is replaced. Live messages are still told, since the disk may not have them, and can so come again.
- **Two cases remained:** those live messages, and a client that reconnects and is told what an earlier run had acknowledged. [Endings](../endings.md) closes both.
- **Test.** `StoppingNodeTest`, and `ClosingClientTest.aStoppingNodeWaitsForTheAckOfWhatAConsumerHasInHand`.
