# How MQTT maps onto groups

These were decided by reasoning about the two protocols, not by measuring.

**One membership for the whole bridge, kept until it stops.** A node connection for each MQTT client would
give each its own back-pressure for free. But many sensors connect, publish once and hang up, as
`mosquitto_pub` does, and each reading would then be a join and a leave: two rekeys of the whole group. The
price is that the bridge must bound each subscriber itself, and drop those that fall behind.

**The bridge resends what ends `unknown`.** Passing `unknown` on would mean closing a 3.1.1 connection at a
split, and a one-shot publisher would lose its reading. QoS 1 already allows repeats. But a resend goes
behind the sends that were held for the rekey, which breaks MQTT's order within a topic; so each topic of
each client has one QoS 1 message in flight. That caps such a topic at one message for each confirmation.

**Retained messages are kept, though only as each bridge saw them.** Refusing them is the only fully
honest answer for a channel without history. But in 3.1.1 refusing means closing the connection, which
would lock out every device with a retained will. The limit is stated in docs/mqtt.md.

**The envelope is JSON**, so that `harrow sub` shows something readable and a script can publish to a
topic. Binary payloads pay a third more for base64.

**Measured afterwards**, with three nodes on one machine: a test that sends 500 lines on one topic with
`mosquitto_pub -l` took 0.9 s at QoS 0 and 15 s at QoS 1. That is the cap above, at about 30 ms a confirmation.
