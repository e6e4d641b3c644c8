# B203: `netcheck` had not heard of a fellow member, and `status` listed a refused peer twice

**How it showed.** `harrow netcheck cho` said "this node has not heard of cho", who was in its view. `netcheck 127.0.0.1` called the node's own address "no answer".
A revoked node listed each healthy peer twice: without a name as "refuses us", and by name as "one way".

**Cause.** Names were looked up only among the links, and the tree needs none to most members. The node's own address was compared with `0.0.0.0:7400`. A refusal is noted by address, apart from the link.

**Fix.** `status` gives each group's `addresses`, and `netcheck` falls back on them. It refuses any address of its machine at the node's port. A revocation's refusal is shown on the named peer at that address.
It costs a field on the socket, of some 30 bytes a member, and a component of the library's `Status.Group`.

**Test.** `NetcheckTest`, `ScriptsIT.statusSaysWhereEachMemberIs` and `StatusTest.aPeerThatWasMetAndIsThenRefusedIsListedOnce`. In the first case every pair now passes. Each was later seen to fail with its part of the fix taken out.

**Found by.** The promise check, and a tester.
