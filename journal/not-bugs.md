# Finds that are not treated as bugs

- **A bridged Mosquitto revives old values.** When it reconnects it publishes all that it retains again, and MQTT carries no time or stamp by which those could be told from new publications. A Mosquitto hub takes them in the same way.
  To drop a retained publication that equals an earlier value would lose a true return to that value, which is worse. The manual says so.
- **`mqtt --keep` does not keep a will.** A will "never goes over a later connection". A kept one would reach the other side at the heal, after its client has been back for any length of time, and a plain message has no stamp by which it could lose.
  A retained will does cross the heal, and loses to what its client has published since. The manual did not say that wills are left out, and now does.
- **Of 100 messages that are sent at once, the last ten come unproved.** A model tester read "under 180 a second" as a count for each whole second. It is a rate, which `SigningBudget` averages over a sixth of a second for the node, and half a second for a group's share.
  A longer average would have every node sign and check that much more at the start of each flood, when it can least afford to. Each message is marked truly, and SECURITY.md now gives the time.
