# B2182: a device did not use the one relay that it was given

**Found by** the model tester of relays.

**How it showed.** Two devices named one relay, which had four nearer ones as its peers. After one device restarted, or the relay had been down for 40 s, they never met.

**Cause.** A node uses four relays. Those that it only remembered, or had taken as spares, filled every place, and only a lost one was ever replaced.

**Fix.** A relay has a standing: given, remembered or introduced. A given one displaces any other.

**Left.** A device that is given more than four still uses the first four to answer (B1860).

**Test.** `RelayTest.aGivenRelayIsUsedThoughFourThatAreRememberedAnswerFirst` and `andAgainAfterFourHaveStoodInForIt`.
