# B881: a mass leave on long paths ended unconfirmed

**Found by** a model, on the simulator.

**How it showed.** When 270 of 300 left at once, at 580 ms and 1 Mbit/s, no leave was confirmed and the key took 9 to 11 s.

**Cause.** A leaver asks members in waves that double, and each neighbour that had left too began the next wave at once. The waves soon outgrew the site, although somebody there was staying. A thousand dials filled the uplinks in the first second. The stayers also [went back to leavers](B1084-orphans-go-back-to-leavers.md).

**Fix.** A leaver crosses the uplink only once nobody is left to ask at its site, and then begins again with two (V10). In one run of that scenario, the key took 6.8 s with B1084 alone. With both it took 4.4 s, and every leave was confirmed.
*Cost:* a leaver whose neighbours are dead waits to suspect them before it asks another site.

**Still open on 64 kbit/s.** When 27 of 30 leave there, the key takes about 5 s, and some or all of the leaves end unconfirmed. Where a whole site leaves, each of its members still dials for itself.

**Test.** `ManyLeavesTest.leaversAskNoOtherSiteWhileANeighbourStays`, and `nineInTenLeaveOnLongPaths`, which is expected to fail.
