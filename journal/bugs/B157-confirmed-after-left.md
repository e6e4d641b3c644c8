# B157: a retained publication got its PUBACK, and was retained nowhere

**How it showed.** A group's only bridge was put out as `slow` while `shut` was on its way. The send became `stable`, and the bridge came back
serving `open`.

**Cause.** A bridge retained its own value only when it was delivered, and after `left` outcomes still come but messages do not.

**Fix.** A confirmed value that was not delivered here is kept by its age, and the bridge asks for a round. It costs that round.

**Test.** `ReconciliationTest.aValueThatIsConfirmedAfterItsBridgeWasPutOutIsRetained`.
In the first case `shut` is now served.

**Found by.** A tester.
