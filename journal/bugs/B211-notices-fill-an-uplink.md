# B211: junk makes a node that has met no peer yet fill its uplink

**How it showed.** 1.2 Mbit/s of junk from 200 addresses drew 650 kbit/s of notices from a node behind 64 kbit/s. Its own dials drowned, and it joined after 13 to 17 s.

**Cause.** [B117](B117-strangers-use-up-handshakes.md)'s large allowance was meant for a node that knows no peer, and went to any that had not met one.

**Fix.** It ends at a node's first dial (S17). *Cost:* a node that has lost its disk, and whose given peers are all off, is again found late amid such junk.

**Test.** `LongAbsenceTest.aNodeThatWasGivenAPeerKeepsItsUplinkForItsOwnDials`. On real processes the node sent 8 kbit/s, and joined in 0.6 s.

**Found by** a tester.
