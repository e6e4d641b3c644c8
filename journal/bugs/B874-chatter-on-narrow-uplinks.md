# B874: probes, beacons and dials crowded out roll calls on narrow uplinks

**Found by** a model, counting the packets of `narrow-radio` by kind.

**How it showed.** Heals took up to 35 s on 64 kbit/s, with needless views after them.

| cause | fix |
| --- | --- |
| Every answered probe drew a beacon, and a beacon one pulse behind drew a reply: 1,387 in 10 s of a heal. | A far peer is told the same root once in 3 s. On a narrow uplink gossip is a quarter as frequent (D2). |
| Queues that stood both ways passed for a route of 2 s, which hid them. | A longer route must come mostly in one step (L2). |
| One suspect link had all others probed, even those that had answered since. | Congested ones that have are spared (L8). Probes that bring no verdict nearer are spaced like receipts. |
| All who missed a dead root dialled it after 2 s, into the uplink of its successor. | They wait 5 s if its uplink is limited (L7). |
| A restarted node dialled every peer that it remembered: 10 kB in two seconds. | It dials as many as its uplink affords, and the rest a second later if none has answered (D1). |

*Cost:* on narrow uplinks, strangers can take some seconds longer to meet. [Keys on time](../keys-on-time.md) has the figures. `narrow-radio` still fails (B71).

**Test.** Four of `NarrowUplinkTest`'s, and `PathEstimatorTest.norAreTheyOnceTheyStand`. The spacing of probes and of gossip has no test of its own.
