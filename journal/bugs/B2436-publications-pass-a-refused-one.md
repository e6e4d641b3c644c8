# B2436: an MQTT client's publications pass one that the node refuses

**Found by** the model that mended [B2430](B2430-refusal-reorders-publications.md), as what that fix left.

**How it showed.** With a full disk, a client of MQTT 3.1.1 had its first publication refused and its second, which was at the node already, delivered. It then sent both again. Subscribers heard 2, 1, and for a retained topic 2, 1, 2 even at QoS 2.

**Cause.** Only the node knows of a refusal in time, and it did not know that the later requests depended on the earlier.

**Fix.** A send or a put may name a `chain`. Once the node has failed one, it refuses the later ones (`Chains`): as they come, as they leave its queue, and on the store's thread, which may begin the next transaction before the driving thread has heard of the last. The bridge gives each client of 3.1.1 a chain for its publications at QoS 1 and 2, and a new one whenever it has none at the node. What the node turns back goes again behind the first, or fails with it. `RepeatedValues` is gone. MQTT 5 needs no chain, since a refusal is final there.

**Not chosen.** One unsaved publication at a time for each client needs no new field, but costs a sync for each. One chain for the whole bridge would send its window again at every refusal.

**Cost.** About 20 bytes on the socket for each such publication. The node remembers the last 16,384 broken chains.

**Test.** `ChainsTest` for the node. `RefusalOrderTest.whatIsAlreadyAtTheNodeDoesNotPassARefusedOneEither` and the two after it for the bridge.
