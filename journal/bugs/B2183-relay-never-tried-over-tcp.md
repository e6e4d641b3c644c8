# B2183: a relay was never tried over TCP while another public peer answered

**Found by** the model tester of relays.

**How it showed.** Two offices had UDP between them, and only TCP to the world. They named each other and a relay that started later, and never reached it.

**Cause.** An answer over UDP from any public peer was taken to show that UDP is not blocked.

**Fix.** Only a relay's answer shows that. Until there is one, each given public peer that has never answered is tried over TCP too.

**Cost.** A node with no relay dials such a peer's two TCP ports every 4 s, beside its dial over UDP.

**Test.** `RelayTest.aRelayIsTriedOverTcpThoughAnotherPublicPeerAnswersOverUdp`.
