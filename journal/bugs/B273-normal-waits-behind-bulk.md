# B273: a long `normal` send waits behind another group's `bulk` (open)

**Found by** the tests, under several draws.

**How it shows.** Just after an uplink has fallen to 128 kbit/s, with bulk going both ways, a send of 16 kB takes 4 to 5.5 s in 3 of 120 draws. Alone it takes little over one.

**Cause.** Two draws were traced. In one, the queues had shrunk the limit of the sender's own group to two pieces. While the third waited for that, the link had room, so the other group's bulk took it and delayed the acknowledgements further. In the other, the sender's rate fell to 6 kB a second as a queue drained.

**Tried.** Holding bulk to twice what the uplink has really carried changed neither draw. Holding it back whenever another group waits for its limit was not built: a stalled group would then starve it for good.

**Test.** `NarrowUplinkTest.evenIfTheUplinkWasWideWhenItWasMeasured`, listed with its rate in `protocol`'s `open-bugs.txt`.
