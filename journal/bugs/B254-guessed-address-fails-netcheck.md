# B254: `netcheck` failed on an address that was dialled only for a supposed twin

**How it showed.** Three nodes of one machine behind a NAT were healthy, but others listed addresses that nobody had given, such as 127.0.0.1:7402, as "no answer". A bare `netcheck` then exited 1. It had not at bc8af65f.

**Cause.** A node that claims its group under two addresses passes for its own twin, and its children dial the other (V18). Every dialled address that proves no name stayed in the status.

**Fix.** Such a dial is a guess, and its silence is not listed. It costs nothing. In one rerun those addresses were gone.

**Still open,** with no test and not traced: after that machine had changed address twice, one node still listed a fellow's address of in between, and its `netcheck` failed twice in three.

**Test.** `FalseTwinTest.aSilentTwinIsNoPeerThatFailsToAnswer`.

**Found by** a tester.
