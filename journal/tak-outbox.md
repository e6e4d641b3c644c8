# What a killed TAK server had read

**The problem.** TAK has no acknowledgements, and its clients repeat nothing. The server held markers and chat in memory until its node had saved them, so a kill while the node was away lost them all without a word.

| option | for | against |
| --- | --- | --- |
| Read no faster than the node saves | no file | A kill discards the socket's buffer too, so it loses just as much. Positions would wait behind a marker. |
| A synced file for each event | outlasts a power cut | A sync for each event on the one thread that serves 2,048 clients, besides the node's own. |
| **A file for each event, synced once it has waited 10 s** (chosen) | A kill loses nothing that was read. Neither a pong nor a notice comes before a sync. | A power cut loses the last 10 s, of which nobody was told that they were saved. |

A put gets a new stamp, so the next run would bring back a marker that another site had deleted meanwhile. Each file therefore has the time of its reading. The run at first compared that with its node's stamps, and now [puts the change with that date](tak-mirror.md). Chat needs no such care, since it has a token.

`SharedMapTest` has the cases, and `TakIT` kills a real server while its node is away.
