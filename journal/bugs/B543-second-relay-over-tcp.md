# B543: where UDP was blocked, a second relay was tried a minute late

**Found by** the `stress` tester, a model. Another found the case of a relay that moves.

**How it showed.** Two devices that listed the same two relays in different orders met after 64 to 68 s. A relay with a new address was found after 15 s.

**Cause.** Once any relay answered, TCP was tried once a minute, and each new address first waited 3 s for UDP.

**Fix.** A relay that was reached over TCP shows that UDP is blocked, so every given public address is then dialled over TCP at once (W8). The devices meet in 4.5 s, and the moved relay is found in 7 to 10 s.
*Cost:* a given peer that never answers draws a TCP dial every 4 s, unless the node is metered.

**Test.** `RelayTest.sitesWithoutUdpMeetInTimeThoughTheyListTheirRelaysInDifferentOrders`.
