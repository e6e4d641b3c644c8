# B613: without `--state`, a restart of the bridge lost kept messages

**Found by** a model that read the documents against the promises.

**How it showed.** A kept message waited in a stored session, and the bridge restarted. The session was gone, and the node had been told that the bridge had the message.

**Cause.** Sessions were saved only with `--state`, because their files hold payloads unencrypted.

**Fix.** Sessions are always saved. Without `--state` a file holds subscriptions and the ids of kept messages, which are read from the node's disk again. It costs a second reading of each kept message, by the cursor. To acknowledge only after the PUBACK would not do: the next bridge would be told before anybody had subscribed.

**Test.** `AutosaveTest.withoutStateAKeptMessageOutlastsTwoRestartsAndNoPayloadIsWritten`, and `BridgeServiceIT` on real processes.

**Not a fault:** without `--state` plain messages still end with the bridge, as the manual has always said, and the client gets Session Present 0. Saving them unasked would put on a disk what Harrow promises to keep off it.
