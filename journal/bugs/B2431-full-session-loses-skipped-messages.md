# B2431: a full session loses kept messages that its node's disk skipped

**Found by** the model tester of the clients and connectors. After a disk stall of 0.7 s and a cut, the node held all 470 messages and the session never got 32.

**Cause.** The session had only their ids, and gave up those that the log lacked, unless the disk had failed. It called them expired, and dropped them as second copies when the node fetched them.

**Fix.** An id that the log lacks is awaited for as long as its message is kept, and is sought again after 5 s, at gaps that double up to five minutes and begin anew with each view. A first fix waited for the follower to tell of it, and failed on real nodes: the follower had told the live copy, and says nothing more. Meanwhile the gap's reason is `pending`, and the client is not dropped. It costs 48 bytes more for each postponed id.

**Test.** `FullSessionTest.oneThatTheDiskSkippedComesOnceTheNodeHasFetchedIt` and `andIsALossOnlyOnceItHasExpired`.
