# B645: the page showed a revoked device's kept lines as proved

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** `log` said unproved. The page said proved, and that the device had "left".
- **Cause.** A line's proof was fixed when it came.
- **Fix.** `Proofs` takes it back at a revocation, and reads the node's log once to restore it to a successor's lines. The note says "Revoked".
- **Test.** `ReadingIT.aRevokedDevicesKeptLinesLoseTheirProofAndItsSuccessorsDoNot`.
