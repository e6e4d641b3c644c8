# B1560: expired positions crowd an order out of an MQTT client's queue

**How it showed.** A truck was away while 18 MB of positions that last 3 s were published. Ten seconds after the last had expired it was sent an order, which it never got.

**Cause.** The bridge looked at a message's expiry only as it sent it. Until then the message took room in four places: the session's 16 MiB, the 8 MiB behind postponed kept messages, the 100,000 postponed ids, and the 128 MiB that all absent clients share. Passing the last discards whole sessions.

**Fix.** What has expired unsent takes no room. `Inbox` answers every question about room through one method, which first takes out what has expired, from a queue that is also indexed by expiry. A sweep of the whole queue was the simpler choice, but a full queue of steadily expiring messages would have been swept for every message. `Postponed` is swept at each tick in which something of it is due, since it is empty unless a session is already full.

**Test.** `ExpiredTest` has a case for each place, and each failed before the fix.
