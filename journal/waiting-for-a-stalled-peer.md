# Waiting for a stalled peer

[One deadline](one-deadline-for-silent-peers.md) has since replaced these rules.

**The problem.** A stalled peer is as silent as one that is off, so only a wait tells them apart ([B2402](bugs/B2402-stalled-peer-lets-a-revoked-device-in.md)). To wait 5 s at every new edge made merges miss their 10 s, and so only a node that was nearly alone did.
Three that had been away together counted each other as witnesses, though none had heard more than the rest.

**The idea.** A revoked device comes back *alone*: its side has hung up on it, and those that know are the silent ones. An honest side comes back together. So a larger side waits only if no other lost device has answered.

| who waits, besides a node that is nearly alone | the hunt, 600 runs | verdict |
| --- | --- | --- |
| all, if no peer outside the view has answered | none failed | Every restart in a large fleet would take 5 s, since some device is always off. |
| only if a peer that was lost within 5 s of the device is silent | none failed | It misses the likeliest case: the device was stolen first, and the others went away later. |
| the same, until two such peers have answered | none failed | The same. With the next rule, asking for two made a heal in `ConfirmedLeaveTest` late. |
| **all, unless the silent peers were lost before the device** | none failed | Chosen. While those peers were silent the view listed the device anyway. |

The waits of one heal must not add up, so a node whose view has regained members within 10 s goes by the short wait. `Partings` keeps the times. The first form also waited for the device's own former address, which made a twin's takeover miss its 10 s.
`merge-storm`'s slowest heal stays at 6.0 s (one draw).

**Two holes came to light.** A node that had left the group had lost nobody ([B2552](bugs/B2552-rejoin-takes-a-revoked-device-in.md)). And a sleeper's long wait ended with its first round of questions, since its old view then vouched for the device again. That view's silent members also counted as witnesses.

**Cost.** Nothing while every peer answers. A single device that returns while a peer that was lost with it or after it is still off gets its key about 3.5 s later.

**What is left (B140).** The short wait still applies to a device that the node has never shared a view with, that returns together with another which has not heard, or that comes within 10 s of a merge, or that was lost later than the silent peer. No wait covers a stall of over 5 s: a heal has 10 s, and a peer that is off never answers.
