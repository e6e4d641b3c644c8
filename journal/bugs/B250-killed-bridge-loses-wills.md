# B250: a killed bridge loses its wills

**How it showed.** By reading: if a bridge is killed, no will of its clients goes out, so one that does not come back stays retained as `online`.

**Cause.** A will is kept only in the memory of its client's bridge.

**Fix.** None; it is open, and no code was tried, because there is none to mend. A killed process does nothing more, and nothing outside it has heard of the will. So any fix gives the will to a new keeper at each CONNECT, which is a new feature:

- **Its node,** by a new request in the client API. That covers a killed process, but not a lost machine.
- **A file.** The bridge stores no sessions, and the will would go out only if it were restarted.
- **The other bridges.** Only they cover a lost machine, and they cannot tell it from one beyond a split, whose clients are still connected. They would trade a false `online` for a false `offline`.

MQTT allows a failed server to put its wills off until it restarts (5.0, 3.1.2.5), but not to lose them, so it stays a bug.

**Test.** `ReconciliationTest.theWillsOfAKilledBridgeGoOut`, expected to fail.

**Found by** review.
