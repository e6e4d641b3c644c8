# B2292: the native node keeps a peer's old address for 30 s

**Found by** the model tester of the node under stress.

**Symptom.** After a hub's record was corrected, the native node took 27.8 s to meet it, and the JVM 2.9 s.

**Cause.** Harrow turns the JDK's cache off by a property, but the builder had already initialised the class that reads it.

**Fix.** That class is initialised at run time. The property is set before any lookup, and not only before a peer's. docs/native.md lists all such properties, and `PropertiesTest` keeps the list whole.

**Test.** `RuntimesIT.aPeersNameIsLookedUpAfresh`, on both runtimes.
