# B878: verdicts come later than their tests ask (open)

**Found by** the tests, once [B302](B302-fade-onto-a-longer-route.md) was mended.

**How it shows.** A split between busy sites takes about 0.95 s, against 0.83. A quiet link notices a cut in up to 1.3 s, against 1.

**Cause.** A verdict waits in case a fade has ended on a longer route. Until a packet comes by that route, nothing tells it from a cut. A needless split is the greater harm, so the wait stays.

**Test.** Three cases of `BeatsTest` and two of `ViewLatencyTest`, which are expected to fail.
