# B2288: the native node starts on an empty state beside the JVM's

**Found by** the model tester of the node under stress.

**Symptom.** For an account with `$HOME` and no line in `/etc/passwd`, the two runtimes chose different state directories. A saved message and a stored value never reached a returning member.

**Cause.** Only a JVM fills in `user.home` from `$HOME`, as it also does for a home of `/`.

**Fix.** `DefaultPaths.home` applies that rule itself. Of the possible places, the one with a store is used. If two have one, the node refuses to start and names them.

**Test.** `OddHostsIT.oneWithoutANameKeepsItsStateInItsHomeAndAbandonsNoStore`, on both runtimes.
