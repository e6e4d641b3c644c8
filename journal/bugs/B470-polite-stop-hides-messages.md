# B470: a polite stop hid missed messages

**Found by** the `record` tester, a model.

**How it showed.** The root sent 100 kB over a 256 kbit/s uplink, and its site was stopped. It had delivered 22 messages. A listener in the same view heard 18, and got no gap.

**Cause.** Every signed leave was excused, and the signature did not say how far the leaver had delivered.

**Fix.** The leaver signs that count too, and is excused only by a member that delivered as many (V10). It costs no byte. Between this build and an earlier one, every leave is a gap. See [the design](../silence-needs-proof.md).

**Test.** `UnheardTest.aLeaverIsExcusedOnlyIfItDeliveredNoMore`, and two more lies in `FalseLeaveTest`.
