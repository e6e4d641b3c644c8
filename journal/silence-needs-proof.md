# Silence needs proof

**The problem.** Testers missed messages without a gap (B470, B471), and saw short lists called complete (B472, B473).
Each time the node took the lack of bad news for good news. A gap at every change would be true and useless, so each silence needed a proof that fits wire version 7.

## What a leave proves

A leave is nested in lists, where no field can be added. So the count of delivered messages is added to a hash of the view's id, in the field that held the id.
Adding it to the bare id was rejected: an earlier build's leave would then have read as "delivered nothing", and been excused. The count is of messages, since a marker that only the leaver had is no loss.

## What a join proves

| option | verdict |
| --- | --- |
| A gap whenever a known device joins again | Every second run of `pub` would raise one. |
| The joiner says only how long it has been quiet | A leaver's last message is milliseconds before its leave, and a roll call takes longer than that. |
| Trailing fields in the answer and the install | The key is not bound to them, and an earlier build drops them. |
| The joiner answers with its last end in place of a view | Chosen. The terms carry it, the joiner checks it, and an earlier build reads it as a merge. |

The age goes with it, for a listener that came after the device had left. Across a restart only the node's uptime is known, so such a listener may get one needless gap.
The first attempt never installed a returning device's view, because the flush still looked for view 0.

Nobody can be told of a device that talks apart and never returns. It is named as missing all that time, unless it was only passing.

## Sightings

[The register](register.md) did not pass sightings on, for fear of hearsay. But a stolen member could already have any enrolled device named by listing it, and a sighting can neither erase a name nor invent one.

| option | verdict |
| --- | --- |
| Carry each registration with its join | About 100 bytes for each member ahead of a group's first key, where a listing takes about 45. It would tell a false listing from a true one, which stays [a limit](../docs/limits.md): that error names one too many. Not built. |
| Remember any neighbour that went while it was not done | Most neighbours are not done at some moment of a split, so lists would stay incomplete until it healed. And no message would be kept for the lost device. |
| Pass the sightings on, and remember only a number that was not reached | Chosen. |

## What no fix was found for

**A view of two.** See [B783](bugs/B783-one-members-word.md).

**`unknown` without `proved`.** A sender that leaves sees the same whether a companion installed the next view or was cut off first ([B19](bugs/B19-unknown-yet-delivered.md)). It could learn which only by waiting without a bound, and a leave must end in 5 s.
The first promise holds all the same, since that companion did not in fact move with the sender, and `unknown_stays_behind` checks it of every `unknown`. The manual had said that nothing is known, which gave up more than it had to.

**A node of 0.1 that is off throughout an upgrade.** It has never registered and sends nothing, and 0.1 kept no record of who was in a group.

**One `--peer` name for two nodes.** A silent address of a name may be a second node, or a second address of the node that answers. It sends nothing either way, so `netcheck` must be wrong about one of them. Two `--peer` entries tell them apart.
