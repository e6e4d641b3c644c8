# B2830: probes of a silent peer filled a slow radio

**Found by** a model that recorded the lab's baselines again.

**Symptom.** Three nodes at 9,600 bit/s, with no fault, waited 15 to 60 s in 195 of 1,315 draws of `slow-radio-3`, and missed messages in 30. A bisection found a6ea5ae1, the fix of [B2681](B2681-quiet-links-wait-for-a-beat.md): 1 of 200 draws failed before it, and 33 at it.

**Cause.** That fix probes a silent peer every 62 ms. On such a link a silence is a queue, and the probes alone are enough to keep it full.

**Fix.** A path whose round trip is already longer than is promised gets no such probes. With that 1 of 200 draws fails again.

**Test.** The trial `slow-radio-3`. It had passed, since only its first two draws were played. [It now gets 54](../worse-or-unlucky.md#baselines-that-can-only-tighten).
