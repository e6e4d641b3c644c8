# B661. A polite stop repeated acknowledged messages

- **Found by** [the store's hunt](../store-hunt.md), seeds 866 and 873.
- **How it showed.** A node was stopped just after its disk had recovered. At the next start, a consumer was told messages that it had acknowledged.
- **Cause.** After a failed write, acknowledgements wait 2 s for the next try, and a stopping node did not make that try.
- **Fix.** It tries once more at once. A disk that still fails then repeats them, as a kill does.
- **Test.** `ConsumersTest.aStoppingNodeSavesTheAcknowledgementsThatItsDiskHadRefused`.
