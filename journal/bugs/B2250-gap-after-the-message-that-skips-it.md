# B2250: a gap came after the message that skips it

**Found by** a model, while it mended B2249.

**How it showed.** "go" expired, "cancel" lasted, and a later brief message expired too. A reader that came afterwards was told "cancel", and only then the gap.

**Cause.** A feed knew only the last arrival that had expired, and the first and last of its other gaps.

**Fix.** It keeps the first and the last 31 arrivals at which a run of expiries begins, and as many for each other reason. *Cost:* up to 100 bytes or so for each reason in a feed's note.

**What is left.** A reader whose place lies among the forgotten ones gets its gap at the next that is kept.

**Test.** `ConsumerGapsTest.itComesBeforeTheFirstMessageThatSkipsIt`.
