# How the lab settles what the scenario format leaves open

[The format](../docs/scenario-format.md#judging) states the verdict. These cases came up while the checker was built, and each was settled in this way.

- Only the sides that an event changes are judged for it. Two touches at the same instant are not judged.
- "What is still being undone" is a node that waits for the undoing of a leave, join, pause or stall, or was restarted in
  the last 2 s. Draws and `busiest` skip it; a crash that names its nodes outright does not.
- A crash ends its victim's pause and stall. A site that several `sides` match is in the first. `cut` never cuts within a site.
- Links that are beyond the deadlines' limits from the start count as a `degrade` does, and the report notes it. So does a
  burst of traffic that fills half of an uplink. The limit of 650 ms includes the jitter.
- The *core* of a side is the largest set of its reading members that is joined by links on which the deadlines have not lapsed.
  The rest of the side is excused. So a bad link that has a way round excuses nobody, just as a cut with a way round splits nothing.
- A side's deadlines are doubled if any link within its core is beyond the limits, or was just before the event.
- The largest message in flight is the largest that any traffic across that uplink may draw within 10 s of the event.
- A side *has still to merge* if a heal was unfinished, or a member was excused until then, and some member's last view leaves out another.
- An excused member may end a view at any time. So beside one, it is enough that all the others held a view open together.
- A run does not end while a member is rekeying, until the 15 s are up.
- No message is calm while a member of its group is stalled, or a link between members is beyond the limits.
- An event hits no message of a sender that needed no view for it: one that 10 s later is still in the view that it had, rightly.
- A restarted or joining node is given messages from its first view on. Joiners take the lowest sender ranks.
- A refused message is sent again within 100 ms. One whose sender crashed or left first counts as offered, and has no wait.
- A perishable message that is not confirmed is shed, whatever the cause, and still counts as offered.
- A wait that runs on for a member left out of the view also ends if that member then really goes.
- `rekey` divides what a node's counters grew by among the views that it installed meanwhile. That is exact for a node
  in one group; for a node in several, a view is charged with all the work since the node's previous one.
- With `loss_burst_ms`, time is cut into equal periods with one outage each, at a random place and of a nearly exponential length.
  Outages follow from the seed, the path and the time alone, so all threads and machines agree on them.
- What must leave a site is its own members' share of the traffic, by their ranks as senders. The rest must enter it.
- `uplink` takes each figure from the uplink and direction that is worst by it.
- A payload has at least 24 bytes. A scenario that asks for less is told so in `not_applied`.

## Ends of runs, and freezes

Real clients are not all read at one instant. So when time is up, whatever is not confirmed is missed, and nothing more is sent, but the lab
reads on. On one machine it waits for the outcomes that are still owed, for as long as one comes every 40 s. Then it asks each node for its status, and reads up to
the answer. So no record lacks what another speaks of, however far behind the lab or a node was. On many machines it takes no more outcomes,
and reads views and deliveries for one more second. The simulator waits for outcomes as one machine does, if a send has been open for 10 s.
So a send that is still held at the end is reported as late, and only one that is never answered as a breach of the client API.

`evictions` counts the views that left out a member of the view before, although it had been up and within reach for
10 s. That is no violation if it is back in time, and within 10 s of an event it is no needless view either.

On real machines a thread of the lab wakes every 20 ms. If it is over 500 ms late, leaving aside the time that it waited for a core or for
the lab's own garbage collector, the machine froze. In the simulator a `stall_ms` spell of over 500 ms is a freeze. A `freeze_ms` spell is not,
since it stops only the network. Freezes are added to the history as pauses once the run is over. So they bear on the deadlines,
on needless views and on evictions, but the applications do not know of them, and send again a `partial` that names a frozen member.
For the same reason `calm_delivery_ms` includes the deliveries that a freeze held up.
