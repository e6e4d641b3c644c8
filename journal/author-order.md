# When a kept message stops waiting for its predecessor

A message names its author's previous one. That may be on its way, or may never come: it was for others, was replaced, has expired, or is with no holder in reach. Timers of 2 and 60 s guessed which, and four runs showed them wrong (B409).

| option | why not, or what it costs |
| --- | --- |
| Longer timers | A thin link outlasts any, and every newcomer would wait them out. |
| Wait for the view's echo | It passes once in a view. What the author saves later, or still has in flight, is not in it. |
| Put "nothing in flight" in the echo | A busy author never has that, and the word is stale when it arrives. |
| Name the predecessor for each recipient | It changes what is signed, and says nothing of replacement or expiry. |
| Ask the author about each hole | A round trip for each. A returning device had 3,000 holes among keyed messages. |
| **Ask the author for a list** | Chosen. One answer has the times of 128 messages. The question follows the echo's path, and is not flooded. |

Only the last was built. If the author is away nothing new can appear, so the echo is enough.

The 60 s had hidden deadlocks of the echo in rings, which would now have been for good. So after 10 s in a view a node passes on the names that it has so far. That timer paces, and asserts nothing.

Two waits remain, and both only decide who is out of reach: 5 s after members have gone, and 60 s for a detour that cannot be dialled.

**Tried and undone.** An author that sends alone could name no predecessor, in case its disk is old. Every such first message then waited for the whole view's echo, and eight tests showed the delay.

**Still weak.** The echo passes through a newcomer, though earlier messages do not. If the author is away and the way around that newcomer has several slow hops, a later message can go first.
