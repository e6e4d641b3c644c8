# B58: a heal waited up to 32 s for a dial

**How it showed.** A laptop that came back with a new address after 70 s merged 27 s later. So did a seed that came back with an empty disk, and a laptop that had slept while it was away.

**Cause.** Each needs a new handshake, but nothing told a useless session from a cut. Dials to a silent peer back off to 32 s, and dead peers use up their allowance on far links.

**Fix.** Dials to silent peers are as rare as before. A peer that is there now shows it (S17): it answers a packet for no session with one byte, or sends one that cannot be opened. It is then dialled at once.

That is a new kind of packet, and a node no longer keeps quite silent under junk: it answers 16 such packets a second at most, each with fewer bytes than it had.
The idle cost is unchanged. Whoever can forge a silent peer's address can cause dials to it, up to a sixteenth of the uplink.

**Test.** `LongAbsenceTest`, and `SessionsTest.aFloodOfStrayPacketsDrawsFewAnswersAndTheyDrawNone`. On real processes a laptop with a new address merged in 0.3 s and 0.1 s, and the empty seed in time too.

**Found by** review.
