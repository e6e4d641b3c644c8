# B189: a subscriber with No Local was left with the losing value

**How it showed.** A desk published `shut`, and then heard an older `open` that had waited at another node. It heard nothing more, though both bridges retained `shut`.

**Cause.** The correction still bore the desk's name as its origin, and No Local filtered it out.

**Fix.** A correction has no origin. The cost is that such a client can hear its own value, once, after another has come between.

**Test.** `ReconciliationTest.notEvenIfTheWinnerIsTheirOwn`. In the first case the desk now hears `shut` last.

**Found by.** A tester.
