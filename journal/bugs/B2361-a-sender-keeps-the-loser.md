# B2361: a TAK client was left with the change that it had beaten

**How it showed.** A phone changed a marker while a rival's change lay unread in its connection. Its own won everywhere, but it then read the rival's and showed that.

**Cause.** No sender was given its own event, unless the crossing happened inside the outbox. The server cannot see what a client has read.

**Fix.** Once anybody else has written a uid, each sender is given its changes of it back. A sender whose change loses or is refused is given the winner. It costs an echo, and a marker that is being dragged may jump back for a moment.

**Test.** `MirrorTest`.

**Found by** the model tester of TAK and the archive.
