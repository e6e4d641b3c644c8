# B666. A busy consumer that outlives its node repeats what it handles meanwhile

- **Found by** a tester of the fixes, a model.
- **How it showed.** A node and then a slow `sub` got SIGTERM. The next `sub` printed 225 of 1,000 messages again. None was lost.
- **Cause.** The client goes on with what its socket holds, and its acknowledgements reach nobody.
- **Open.** Nothing was built. The library could stop at its first failed write, but has repeated one by then, and would lose messages that an older node takes for had. A stopping node could wait for acknowledgements, but has only 5 s, so it would also need a window of unacknowledged messages.
- **Test.** `KeepingTest.aStoredMessageIsNotToldOnceItsNodeTakesNoAcknowledgement`, expected to fail.
