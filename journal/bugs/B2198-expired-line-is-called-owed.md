# B2198: an expired line was still said to be owed

**Found by** the model tester of the page.

**How it showed.** A line expired while the page's server was down. An open page went on saying that it was owed to two devices.

**Cause.** Only the server that had told of a line said when it ended.

**Fix.** A line bears its expiry. The page ends the tally of one that a later run has not told again by then. A reload still shows nothing of such a line, since neither the server nor the phone has it any more.

**Test.** `UnsentLinesIT.aLineThatExpiresWhileTheServerIsDownIsNoLongerOwed`.
