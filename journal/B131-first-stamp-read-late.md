# B131: a value that is read late is misdated if it bears its bridge's first stamp in the view

**How it showed.** In a simulated group, a bridge read `open` 13 s late, and its publisher was gone by the next heal. It beat `shut`, which
another side had published 9 s after it.

**Cause.** A bridge dates a value by what it knows of the publisher's clock, and forgets that at each view, since a frozen machine's clock
stands still. With no earlier stamp, the date is that of the reading.

**Fix.** None, and none was tried beyond B6's and B80's. The node would have to say when it delivered each message, which changes the client
protocol.

**Test.** `ReconciliationTest.aValueThatWasReadLateLosesThoughItBoreItsBridgesFirstStampInTheView`, expected to fail.

**Found by.** Review.
