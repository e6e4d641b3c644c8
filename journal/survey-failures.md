# Ten failures of the survey

Of 300 random networks from seed 640100, six failed at 4fefa38b and ten at 0020f331. Five had one needless view, and five missed a deadline.
All ten were replayed with `--diary`, and three (640320, 640325 and 640344) with a trace of their frames. Four are mended.

## Six are the handover of the root

A nominee (T1) takes over once the merge that raised its rank has settled, and that costs a second view. In these six it has the same members as the first, and the cause `retry`.
The other guess was an audit for overdue credentials (V20). That takes four rounds of over 3 s, and these views came within 7 s of the one before.

**After a cold start: 640104, 640184, 640232 and 640310.** Forming congests a thin uplink by itself, so the merge that completes the group carries a nomination.
The lab's clock starts when everybody has that view, and the handover follows at 1.2 to 3.3 s.

**After a run of restarts: 640172 and 640325.** The handover came 6.5 and 6.6 s after the last merge, so it ended 15 and 10.1 s after the last restart.
In 640325 the merge took 4.6 s to settle. The root had 14 kB of installs to send on its thin uplink, and queued 23 kB of messages meanwhile. The second roll call took 2 s.

## Nominate only in a group that has carried a message

All four cold starts then hold, and the root moves at a later merge instead. Each figure is one run.

| network | wait p99 at 0020f331 | with the patch |
| --- | --- | --- |
| 640104 | 3,107 ms | 3,421 |
| 640184 | 4,566 | 3,571 |
| 640232 | 2,102 | 1,928 |
| 640310 | 1,593 | 2,478 |

Seven fresh networks were picked for having no labels, an uplink under 200 kbit/s and another over 3 Mbit/s. Six had the same waits with and without the patch, and one went from 4,278 to 4,346 ms.
Two of the seven, 650036 and 650150, missed a heal's deadline either way.

It is applied, and the lab's trials pass with it. It has a price: the root stays thin through the first split, and a silent group is the cheapest to hand over.

A better design, not built, would have the nominee call the merge itself. That makes one view in place of two, and so should mend all six. It needs a site's rank to change between views.

## Four are late splits, with no one cause

| network | late by | what took the time |
| --- | --- | --- |
| 640320 | 1.1 s | Twelve leave at once, under a root on 140 kbit/s. The answers took 2.8 s. The root then sent 17 installs of 1.3 kB, and the last arrived after 3.2 s. Twelve leavers' signatures (V10) are 972 bytes. |
| 640344 | 1.1 s | A site on 131 kbit/s loses its head. Three of its members answered the far root directly, the last 2.5 s after the nearest sites. One was then sent messages over the uplink beside its neighbours, and installed 2.5 s after its install came. |
| 640398 | 0.1 s | Seventeen dishes lose the base. The view was decided at 3.4 s, and took 1.7 s to reach the last site. |
| 640139 | 0.02 s | Twenty radio sites with 17 groups lose the base. The view was decided at 4.7 s. |
