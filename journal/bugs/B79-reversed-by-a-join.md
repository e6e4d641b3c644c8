# B79: publications that waited for the bridge's join went out in reverse, so the oldest retained value won

**How it showed.** Three runs of `mosquitto_pub -r` published `open`, `half` and `shut` at a bridge that was still joining. It retained
`open`.

**Cause.** Each connection waited on the same future, which wakes its dependents last first. A value that waited behind its own client's
backlog could be overtaken too.

**Fix.** `OrderedJoins` answers in the order of asking, and a retained value is stamped when it arrives, so a late one cannot replace its
successor (B6). It costs nothing.

**Test.** `WireTest.publicationsThatWaitForAJoinKeepTheirOrderAcrossClients`, and the test after it. In the first case `shut` is now
retained.

**Found by.** A tester.
