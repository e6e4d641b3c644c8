# B2293: the native metrics port has no bounds

**Found by** the model tester of the node under stress.

**Symptom.** 1,300 silent connections took all of a native node's descriptors, so it refused kept sends and greeted no client. Ten half-sent requests silenced `/metrics` for good.

**Cause.** As in B2292: the builder had fixed the HTTP server's settings before Harrow could set them.

**Fix.** The server's package is initialised at run time.

**Test.** `RuntimesIT.theMetricsPortTakesFewConnectionsAndDropsOneThatStopsHalfway`, on both runtimes.
