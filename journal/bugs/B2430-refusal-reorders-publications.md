# B2430: a refusal reorders an MQTT client's publications

**Found by** the model tester of the clients and connectors. It showed in three ways. On a full link, clients at QoS 2 were heard out of order, and retained topics went back to old values. After a disk stall of 35 s, an older retained value won everywhere and for good.

**Cause.** The node gave up one publication when its hold of 30 s ran out, and let the later ones out. The second copy, from the lane or from the client, then came after them, and a put got a higher stamp.

**Fix.** Within a view the node keeps a client's order, so it is no longer asked to give up anything that would go again: all but plain QoS 0 is held without a limit, or until its expiry. Three rules cover the refusals that are left, as of a full disk. What still waits in the lane behind a refusal in MQTT 3.1.1 is withdrawn. A value in doubt is not stamped anew after a later one of its topic. The third, which repeated later values behind a second copy, has given way to [chains](B2436-publications-pass-a-refused-one.md).

**Not chosen.** One publication at a time for each client would cost a sync or a round trip for each. A chain of sends that the node refuses together would close every case, but needs a new field on the socket and a rule in three queues.

**Cost.** Overload holds publishers back instead of refusing them, and a put waits for a stalled disk.

**Test.** `RefusalOrderTest`.
