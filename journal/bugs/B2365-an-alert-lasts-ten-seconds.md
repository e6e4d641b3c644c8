# B2365: an emergency alert was lost in a split of 15 s

**How it showed.** Headquarters was given neither an alert nor a cancellation.

**Cause.** ATAK sends each once, stale after 10 s, for its server to repeat. Harrow expired them like any marker.

**Fix.** An alert or a cancellation is stored for 366 days, goes as urgent, and is shown with that stale time, to its sender too. One long stale time was chosen over repeating it, which needs a timer and traffic for each alert and client. ATAK itself was not run.

**Test.** `MirrorTest`, `CotParserTest`.

**Found by** the model tester of TAK and the archive.
