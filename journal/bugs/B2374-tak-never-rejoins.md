# B2374: a TAK server that was behind when its node restarted never joined again

**How it showed.** The server stood still under heavy traffic while its node was restarted. It then ran on with a frozen map.

**Cause.** Its one attempt to join after being put out as slow failed, since the connection had ended, and the library rejoins only groups that it was in.

**Fix.** It joins on every connection, and exits if that is refused for good.

**Test.** `TakIT.aServerThatWasPutOutAsSlowJoinsAgainThoughItsNodeHasRestartedMeanwhile`.

**Found by** the model tester of the clients.
