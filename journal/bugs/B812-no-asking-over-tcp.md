# B812: where UDP is blocked, a node did not ask its relay for revocations

**Found by** the tester of the operator's tools, a model.

**How it showed.** At each start, a node sent about 20 messages to a revoked device on its local network. Its only peer, a relay, had long known.

**Cause.** R7 counted a peer as asked once it had been dialled over UDP. The first dial over TCP came after 3 s.

**Fix.** The question goes over TCP too, to each silent given peer that may be a relay. That costs two connections to each, while a device is vetted, and 0.9 s more patience.
A second tester found that a relay 200 ms away was still not awaited. A peer whose handshake had just ended counted as neither dialled nor asked, so it is now asked first.

**Test.** `AskBeforeTrustTest.andARelayThatOnlyTcpReaches`.
