# B227: a slow look-up of a peer's name skips the wait for its revocations

**How it showed.** A node was off when a device was revoked. Its `--peer` knew, but was given by a name that took 1.2 s to resolve. The revoked device read 88 of the node's first 100 messages.

**Cause.** A start waits a second for names, and [B140](B140-forgotten-revocation.md)'s wait for the given peers knew only of those that had resolved by then.

**Fix.** A name that has not resolved is waited for 2 s more, and its peer from then on like any other. Meanwhile the remembered peers count as given, since one of them may be where the name last led (R6).
*Cost:* a node that has a name among its peers, and no DNS, joins 2 s later. A name that takes over 3 s, at a node that remembers no peer that knows, is still B140's case.

**Test.** `SlowNamesTest`. In the tester's case the revoked device now read nothing.

**Found by** a tester.
