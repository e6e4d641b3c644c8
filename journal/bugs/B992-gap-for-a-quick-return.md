# B992: a new member gets a gap for a calm leave and return

**Found by** the `record` tester's judge. That tester is a model.

**How it showed.** A device resigned just after a visitor's first view, and joined again. The visitor got a `split` gap that named it.

**Cause.** Its new registration ran ahead of its view. While a node learns who belongs, it took every absent device for one that had been away before its client came.

**Fix.** One that the client has seen was not. It gets the time to arrive that any joiner does.

**Test.** `GapsTest.soIsOneThatTheClientHasSeenGo`.
