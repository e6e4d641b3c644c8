# B953: the `unknown` of a stored message was called proved

**How it showed.** A kept send or a put ended `unknown` with `proved`, and a member that had moved with its sender then got it by the exchange.

**Cause.** The proof is of the live copy alone, and was passed on unchanged.

**Fix.** One function now turns the outcomes of all that is stored, and clears it.

**Test.** `StoreFleetTest.aKeptMessageIsNeverProvedToReachNobody`, and the hunt's judge.

**Found by.** A tester of the record, a model.
