# B222: a node whose first peer is on its own machine gives out 127.0.0.1

**How it showed.** A second node ran beside the service, with `--peer 127.0.0.1`. A member behind a NAT was told to find it at 127.0.0.1, and after 60 s the two had not met.

**Cause.** A node believes the first peer that says where it sees it (D8). Its machine's address went out too, but only its own subnet dialled that (D10).

**Fix.** A loopback address yields to the word of a peer from elsewhere, and until then everybody dials the machine's address as well. *Cost:* that second dial.

**Test.** `LoopbackTest`. On real processes the tester's case now has one view within 10 s.

**Found by** a tester.
