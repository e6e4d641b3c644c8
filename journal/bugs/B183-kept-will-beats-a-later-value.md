# B183: a will that could not go out replaced a later value

**How it showed.** A gauge's will waited behind 20 readings, and the gauge published `online` at another bridge. Then the first bridge's node was restarted, and all retained `offline`.

**Cause.** A retained will that cannot go out is kept at its bridge (B81). It replaced whatever was there, and a value beats those that it has replaced.

**Fix.** It is kept only if it wins against the value that is served, by lineage or by date. It costs nothing.

**Test.** `ReconciliationTest.aWillThatCannotGoOutIsKeptOnlyIfItIsTheLater`. In the first case both now retain `online`.

**Found by.** A tester.
