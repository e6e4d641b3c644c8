# B2373: real clients tripped over TAK's stream and its TLS

**How it showed.** Python's strict verification refused the certificates. Of 2,000 clients that dialled at once 976 were refused. Pings that came together got one answer. pytak's keep-alive, which closes its own tag, cost the next event and the connection. An undeclared prefix stopped Python's readers. The new `TakFuzzer` showed that the server's own deletion missed a uid with a tab in it.

**Cause.** Certificates had no key identifiers, only 1,024 handshakes could be open, and for only 10 s, a flag stood for the pings, only `</event>` ended an event, and events were passed on as written.

**Fix.** Each is mended at that place. An earlier authority gets its key identifier in new packages, and the earlier packages still work, though not under strict verification. Prefixes are declared in what clients are given, and an event that misuses namespaces otherwise is malformed.

**Test.** `DoorwayTest`, `CotParserTest`, `SharedMapTest.pingsThatComeTogetherAreEachAnswered`, `TakIT`.

**Found by** the model tester of TAK and the archive.
