# B231: on a thin link, receipts leave no room for a repair, and messages stand still

**How it showed.** Two nodes on 64 kbit/s and 600 ms each sent 20 messages of 4 kB in two seconds. Two minutes later 18 of one node's had no outcome, and the view was still open. An `urgent` send did not get through either.

**Cause.** A repair goes in the smallest packet, as does everything on a very thin uplink, and a whole chunk fits that only without long receipts. They were left out only of a second packet in the same instant.
An uplink at its limit allows one packet at a time. So each end sent nothing but the receipts that told of its gaps, eighty times a second, and neither gap was ever filled.

**Fix.** If receipts have left no room for any chunk, a packet without them follows at once. *Cost:* that packet overdraws the uplink's budget, which pays it back.

**Test.** `CrowdedPacketTest`. Its three cases failed without the fix.

**Found by** review, in timing urgent sends for [B68](B68-perishable-flood.md).
