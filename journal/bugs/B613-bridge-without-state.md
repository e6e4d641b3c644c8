# B613: without `--state`, a restart of the bridge loses kept messages (open)

**Found by** a model that read the documents against the promises.

**How it shows.** A kept message waits in a stored session, and the bridge restarts. The session is gone, and the node has been told that the bridge had the message. The client gets Session Present 0.

**Cause.** Sessions are saved only with `--state`, because their files hold payloads unencrypted.

**Not yet tried.** Always save subscriptions, cursors and the ids of kept messages, as `Postponed` does, and no payload. That needs a default directory for each node and port, and must not join a group before its client returns.
To acknowledge only after the PUBACK is not enough: the next bridge would be told before anybody had subscribed.

**Test.** `KeptTest.aStoredSessionGetsItAfterARestartOfABridgeWithoutState`, expected to fail.
