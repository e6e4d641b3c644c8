# B2681: a link of moderate traffic waited a whole beat longer for its verdict

**Found by** a model, in [a trace of simulated splits](../after-a-fault.md).

**How it showed.** Far links of under 25 packets a second were given up after 1.1 to 1.3 s, and busy ones after 0.9. A network of many sites has mostly the former.

**Cause.** A fade may end on a longer route ([B302](B302-fade-onto-a-longer-route.md)), so the verdict waited for the peer's first beat after the fade, up to 250 ms later. But by then each end has missed the other, and is probing or answering probes.

**Fix.** Ends that both beat four times a second or more probe every 62 ms while they miss each other, where it was about 135. The verdict allows for that gap in place of the beat (L7). Thin, metered and idle links are as they were.
The cost is about six more probes on each link that is cut, and one more after a lost packet on a long path.

**Tests.** `BeatsTest.whichStillNoticesACutWithinASecond` and `orOnceABeatAFadeAProbeAndTheLongestDetourHavePassed`. `norOneThatCarriesTenPacketsASecond` and `whereverItFallsBetweenTwoBeats` show that the longer route is still ridden out, whichever way fades.
