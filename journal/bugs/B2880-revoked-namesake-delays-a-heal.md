# B2880: a revoked namesake that falls silent makes a heal late

**Found by** a model that wrote [successors for older scripts](../successors-of-scripts.md), in a simulation.

**Symptom.** An earlier version has revoked ben and given his name to a replacement. The lost device is on one side of a split, which has not heard, and the replacement on the other. If the lost one falls silent about when the sides meet, the heal took 10.1 to 10.6 s on a local network, although the links are up within 5 s.
It took 1.8 s if the lost one stays on, and 0.4 s if the replacement has a new name, as this version requires.

**It ended with [one deadline for silent peers](../one-deadline-for-silent-peers.md),** or with a change that came in beside that. The heal now takes 1.7 to 2.0 s in 100 draws. The cause was not traced, though two of the old waits of 5 s in a row would fit.

**Test.** `ReissueTest.aRevokedNamesakeThatFallsSilentDelaysNoHeal`.
