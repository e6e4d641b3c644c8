# B2198: an expired line was still said to be owed

**Found by** the model tester of the page.

**How it showed.** A line expired while the page's server was down. An open page went on saying that it was owed to two devices.

**Cause.** Only the server that had told of a line said when it ended.

**Fix.** A line bears its expiry. The page ends the tally of one that a later run has not told again by then.

**What that left.** A reload showed nothing of such a line, since neither the server nor the phone had it any more. The phone now remembers the first 200 letters of each line of its person's that is still owed (`owed.js`), until all have it, or until a day after it was first shown as expired. It holds 200 at most, so that they take no room from unsent lines.

**Test.** `UnsentLinesIT.aLineThatExpiresWhileTheServerIsDownIsNoLongerOwed` and the one after it.
