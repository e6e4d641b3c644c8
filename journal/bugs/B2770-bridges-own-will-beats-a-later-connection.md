# B2770: a will that the bridge publishes itself beats a later connection

**Found by** the model tester of clients.

**How it showed.** A sensor connected while the node's disk hung, dropped, and said "online" at another bridge. When the disk answered, every bridge retained "offline", for good.

**Cause.** The node had not taken the will, so the bridge put it, again every 5 s, and it was stamped when it was at last saved.

**Fix.** It is put as of when its client was last heard on that connection, and after the topic's value if this node has put that. So it replaces what the client published here, and loses to what it has published elsewhere since.

**Cost.** It also loses to what another publisher has put on its topic, at another node, since the client was last heard. A later connection that publishes nothing on the topic is still unknown to it, since only the node sees claims.

**Test.** `WillsTest.suchAWillReplacesItsClientsValueButNotOneThatWasPutElsewhereSince`, in the bridge.
