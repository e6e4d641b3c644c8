# B2196: a stalled photo held up later lines

**Found by** the model tester of the page.

**How it showed.** The connection that carried a photo fell silent while the feed stayed up. After two minutes the photo and the lines behind it still waited.

**Cause.** An upload was given up only when the feed was lost, since a slow link may take minutes.

**Fix.** After 30 s a second try runs beside the first, and is renewed ever more rarely. The server takes a line once. A deadline was rejected, since a browser does not show whether an upload moves, and a slow one would never finish. On a slow link the two tries share the rate.

**Test.** `UnsentLinesIT.aPhotoWhoseConnectionFallsSilentIsTriedAgainAndHoldsUpNoLine`.
