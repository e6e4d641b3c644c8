# B136: a stranger's junk delayed a heal after a change of address

**How it showed.** A member came back with a new address after 70 s, while a stranger sent its peer 6,000 packets a second. The heal took 23 to 28 s, as before B58.

**Cause.** The notices that a packet names no session had one budget for all sources.

**Fix.** One machine gets three quarters of them at most (S17). The cost: the members behind one NAT share 12 a second instead of 16.
A stranger with several addresses can still use them up ([B117](B117-strangers-use-up-handshakes.md)).

**Test.** `LongAbsenceTest.aStrangersJunkDoesNotUseUpTheNotices`. On real processes the heal took 0.1 s.

**Found by** a tester.
