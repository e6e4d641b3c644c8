# B92: a node with 256 clients was said not to be running

**How it showed.** With 256 clients attached, `harrow status` and `pub` said that the node was not running, or had disconnected.

**Cause.** The node greets the next client, says why it has no room, and hangs up. The commands reported only the hang-up.

**Fix.** A command waits for a first answer, and reports the node's objection if none comes. It costs one `status` for each
connection. A tester found that a first version left out `ca announce` and `ca revoke --socket`. `mqtt` gives the reason, but
then also logs that the node has stopped.

**Test.** `ScriptsIT.aNodeThatHasNoRoomForAClientIsNotCalledStopped`, which is the first case.

**Found by.** Review.
