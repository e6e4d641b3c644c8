# B105: `node --check` said "ok" of settings with which the node could not start

**How it showed.** It passed `listen = "7400"`, a file as `state`, and a socket's path of 200 bytes. A node with the peer `7400`, or with an IPv6 peer and the default `listen`, started without a word about a peer that it could never reach.

**Cause.** The JDK reads `7400` as the address 0.0.28.232. The two paths were looked at only when they were opened. A send to the other address family counts as a cut.

**Fix.** A port alone is no address, and the two paths are checked with the other settings. A peer that is given as an IPv6 address draws a warning, with `--check` and at the start, if the node listens on IPv4.

*Cost.* A node that has a bare number among its peers no longer starts until that is mended. `--check` still opens nothing, so it cannot tell that a port is taken.

**Test.** `SettingsTest`. The command was also run by hand on each case.

**Found by** a tester.
