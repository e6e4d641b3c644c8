# The second timing layer: the design

**The problem.** On 89 of 200 random networks inside the promises' limits the first timing layer failed, most often with messages
never confirmed. Each earlier failure had been met with another rule, and the rules answered lateness with more load.

This is the design as it was before any of it ran, but for admission, which was built twice. [The protocol](../docs/protocol/links.md#links) has the rules as they are now.
[What the measurements changed](timing-measurements.md) is a separate entry.

## Links

- A link has two lanes of numbered chunks, each small enough for a 576-byte path. The control lane is in order. The message lane is
  unordered, and a chunk in it is not handed over before the control frames that were queued ahead of it. So control overtakes messages and
  never the reverse. An acknowledgement names the report that it belongs to, since a later report may overtake it.
- Packets start at 548 bytes, and grow after a padded probe (RFC 8899). Repairs always go in small packets.
- A chunk is lost only when the peer has echoed a clearly later packet without holding it. When there is room, each is sent twice.

## One budget for the uplink

- Everything that a node sends to far peers is charged to one token bucket: control first, then dials, then messages, then spare copies.
  Bare acknowledgements and probes may overdraw it, but are spaced so that their headers take a quarter of the rate at most, and that spacing is advertised to peers.
- The rate is a gain times the capacity. The capacity is the highest delivery rate seen (as in BBR), and is flooded within the site.
  There is no limit until one-way delay on several links, or heavy loss, shows congestion. Then the gain falls by a quarter each round trip, and recovers with time.
- Each link also has a window, for a bottleneck at the far end.

## Sites

Nodes whose least round trip is under 8 ms are one site. Each starts with a name drawn from its own, and adopts a near neighbour's if that one is
settled and its own is not, or else if it is less. A member's rank follows its site only when a view is installed. A label overrides.

## The failure detector

A verdict needs probes that were *sent* after a fade would have ended, and that timed out. Their number follows the measured loss. Time alone gives no verdict, so a
paused or throttled node accuses nobody. Hearing the peer at all restarts the wait, within a bound. The fade allowance grows with the silences that were lately survived.

## Spreading

For each batch a parent schedules a two-level broadcast by earliest finish: it sends a copy itself, or has a child that already gets one pass it on,
whichever is done sooner at the rates that the uplinks are *known* to carry. A star and a single courier are the two ends of one computation. A courier that
cannot reach somebody says so, and only then is the batch sent again. An ended view goes on being spread in the same way until its successor is settled, which is the flush.

## Admission

The sequencer numbers only what it can spread, the higher priority first. So overload shows as a wait to be numbered, and the question is how senders learn to hold back.

**Tried, and deleted: explicit credit.** When messages of a priority waited too long at the sequencer, it advertised a rate for each sender. At first that was an equal share of
the rate at which messages became stable, and then a max-min fair share, found by water-filling. Both throttled hot senders, and both lapsed at each view change, since the
credit belonged to one view's sequencer. It also took a frame of its own, which was worth forging.

**Chosen: a delay-based window at the sender,** as in TCP Vegas (O8). A sender times how long its own messages take to be numbered. While they are on time nothing holds it back, however much it sends.
While they are late, each message that is numbered earns room for about one more, so the group takes messages in as fast as they become stable.
Each priority sees a delay of its own, and bulk always starts slowly. A send that could not go out within its hold is refused at once.

Two first guesses failed. The window was to close only once lateness had lasted, as in CoDel. But the proof takes a whole delay, and a sender whose late messages had all been numbered
let out everything that it held meanwhile: in `OverloadTest` 250 messages each, which took 12 s to drain. It looked like a loss, and none was lost. Now that proof decides only whether to refuse early.
And bulk had no window but what it earned, so an idle network shed 273 messages in `PerishableTest`. A whole window whenever bulk is on time raised `overrun`'s wait p99 from 5 to 8 s to 6 to 10 s,
so the window is in proportion to the time to spare.

The window needs no frame, and what a sender has learned outlasts a view. The price is that nobody computes fair shares, and that a sender learns of overload only when its own messages are late.

## The tree

One search list and one comparison. A member whose parent is suspect probes the list in doubling waves, and takes the best offer as a backup. A member that misses others probes them,
asks its children to do so too (indirect probes, as in SWIM), and reports who answered; a root calls the roll once a verdict is in and nobody who answered is still on the way.
The speculative roll call (the head start) is deleted.

## Direct links, not a trunk

I expected a gateway's crash to end views that it had no part in, and a trunk to need a second failure detector and a second election on the critical path.
[Both were then built and measured](trunk-or-direct-links.md). The first fear was unfounded, since links can fall back to going direct, but the trunk was no faster and cost more processor time.

## Why not QUIC

QUIC would replace the sessions and the reliable stream, which were not what failed. It controls congestion for each connection, where the bottleneck here is one uplink under dozens of them; its idle timeout
is no failure detector for a 500 ms fade; and its least packet of 1,200 bytes does not fit a 576-byte path. Neither Java implementation can be driven by a simulated clock (quiche takes no time
argument, and Kwik starts threads and reads the wall clock), so the simulator would no longer run the code that ships. The link takes RFC 9002's structure and words instead.
