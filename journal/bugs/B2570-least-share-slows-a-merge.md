# B2570: the register's least share slows a merge over thin uplinks

**Found by** the lab's trials, after the gate of [B2141](B2141-followers-stall.md) had been added. Draw 3 of `rough-dishes` had two needless views, which is over its ceiling.

**How it showed.** Sides that heal over 272 kbit/s more often had their key only after the 10 s, and such a view counts as needless. The table has the runs with one. The short form of the scenario ends before its third event, and has other draws.

| code | whole scenario | short form |
| --- | --- | --- |
| `ae18ae94` | 2 of 128 | |
| with the gate | 6 of 59 | 6 of 89 |
| that, with no least share | 1 of 16 | 1 of 90 |
| that, without the changes to vetting instead | 3 of 16 | 2 of 60 |
| no share while a view changes | 5 of 40 | 4 of 72 |
| none then, nor on a link that has just come into touch | 1 of 42 | 3 of 86 |
| **none on a link that has just come into touch** | 1 of 42 | 2 of 96 |

**Cause.** A count in one run showed the register drawing on its share in the seconds after a heal, and while the first views formed. A merge needs the uplink from the link's return, seconds before any call for a key, and the share paused only for a flush.
It is a few kilobytes, and how they cost seconds was not traced. So the evidence is the rates alone, which are of few runs. Any such change also redraws draw 3, so that the draw now passes shows nothing by itself.

**Wrong guesses.** The wait for a stalled peer ([B2402](B2402-stalled-peer-lets-a-revoked-device-in.md)) changed nothing in four draws. A pause for the change of view itself begins too late, and the same draws failed with it.

**Fix.** Only credentials draw on their share on a far link that has been in touch for under 10 s. That pause comes once in 20 s at most, so links that flap starve nothing.
The cost: on an uplink that messages fill, the store's exchange and the register begin up to 10 s later after a heal. [B2606](B2606-brief-contacts-starve-a-kept-order.md) has since excepted the store.

**What is left.** The late merges that were looked at had their root at a dish, as they may at `ae18ae94`.

**Test.** `BackgroundGateTest.soHasTheMergeOnALinkThatIsNew`.
