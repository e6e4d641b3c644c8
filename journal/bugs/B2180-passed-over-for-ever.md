# B2180: a send of lower priority got no outcome while a flood lasted

**Found by** the model tester of the core.

**How it showed.** Under a `normal` flood on 1 Mbit/s, a `bulk` send of 40 bytes with a hold of 2 s had no outcome for 422 s, and `status` showed nothing held. An `urgent` flood did the same to `normal` sends.

**Cause.** A sender lets a message out if nothing of its own is ahead. Once sealed it has a counter, and cannot be refused. Forwarders and the sequencer served strictly by priority, and bulk also yielded to any other group's claim on a link, without end.

**Fix.** Whatever is sealed advances at some least rate. `PriorityTurns` now chooses for both the forwarders and the sequencer: a priority that has been passed over for 2 s gets an eighth of what that queue passes on.
A queue that another group keeps off its link draws on the uplink's least share, as the store does. `status` counts a send that has waited 2 s for its number.

Taking back a sealed send that is still on its own node was rejected. It would leave a hole among the counters, or use a nonce twice, and the turn already bounds its wait.

**Cost.** A flood gives up an eighth while lower sends wait behind it.

**Test.** `PassedOverTest`.
