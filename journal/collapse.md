# A jam that passed for a long way

*Superseded by [the second timing layer](timing-layer.md): nothing switches on a long way any more, and one controller guards the uplink (L10, L11). The rule numbers below are those of ebea54a and before.*

**The problem.** On a machine of 8 cores, `quiet-radio` did not form its groups in 120 s in 5 of 10 starts. I took it for a matter of starved
processors. But the simulator, which has none, did the same once the uplinks were cut from 400 to 250 kbit/s, in 9 of 16 starts. That is five times what the
network needs at rest. At 180 kbit/s a network that had formed fell apart, even without a fault, and stayed apart.

**The cause.** Counting bytes by kind showed a full uplink of probes, handshakes and repeats, while the share of nodes that *saw* a queue fell from 90% to 20%.
A link's floor is the least round trip of the last 4 to 8 s, so a queue that stands for longer becomes the floor. A link of 150 ms then measures 400,
shows no queue, and counts as a long way, on which every control frame is sent twice. In one stuck run 95% of far links did. The old L17, which needed 3 s of
visible queue, switched off just when the jam was worst. Lost probes then brought verdicts, and verdicts brought searches and view changes.

**Options,** on the simulator, with 8 to 24 seeds each. *Start* is `quiet-radio`'s cold start. *Split* forms it on wide uplinks, narrows them, and
cuts one site off for 10 s. Each row includes those above it.

| | starts that never formed, at 250 and 150 kbit/s | splits at 250: runs with a needless view | wait p99 at 180, median run |
| --- | --- | --- | --- |
| as it was (a cut of 15 s) | 9 of 16, 8 of 8 | 8 of 24 | never confirmed |
| look in one's own site first; ration handshakes made in advance | 1 of 12 | 12 of 24 | never |
| bear a silence longer where a queue was seen | 6 of 12 | 1 of 24 | never |
| **hold the floor while much is lost** | 0 of 12, 6 of 6 | 1 of 24 | 9.3 s |
| **on a crowded way only roots greet the missing** | 0 of 12, 9 of 9 | 0 of 24 | 5.9 s |
| **lasting loss alone shows a jam, and it is no long way** | 0 of 12, 0 of 9 | | 6.1 s |

The third row cures needless views and makes the start worse: patience without the floor only lets the queue stand. The fifth came from a trace in which
one healed site was sent 1,170 greetings for 30 groups. The last is for a start, whose first handshakes fill the queue before anything has been measured.

One idle link sends a packet every second or two, which is too little to know any of this. So a node's links to one site pool it, in `link.Way`.
The loss inwards is read from the gaps in the session's counters, at no cost on the wire.

**Thrown away.**

- *Looking in one's own site first* was my first idea, and a whole class. With the floor held it made no difference (47 s against 51 to form at 150 kbit/s).
  The start was not too heavy; the jam just never ended.
- The ration of handshakes, and the old L17 with its ration of knocks, made none either.
- A lower least rate for the pacer made heals slower.
- The same patience for links that carry messages took `thin-uplinks`' slowest split from 1.7 to 4.7 s.

**What it broke on the way.** The first form failed 10 of the hunt's seeds 1 to 20,000, not 1. Several had 30% loss on a quick route and then a slow route, on which the
floor stayed held. A short memory mended those and lost the starts again; now it is long, but ends as soon as packets show the loss to be over.
Then `satellite` had a late split in 4 of 96 runs, not 1: its split fills an uplink for a moment, and it needs the repeats most just then. So a way that has been
seen calm and long stays long. That cost the narrowest start: at 150 kbit/s, 0 of 18 failed before it, and 4 of 16 after. I chose the satellite, which is inside the promises' own words.

**Where it ended,** at 7d71b15. With real processes on 8 cores, `quiet-radio` formed in 10 of 10 starts, in 47 to 82 s. On the simulator every start at 250 and at
190 kbit/s formed, in about 24 and 38 s. Two things are left. A split at 250 kbit/s still misses its 5 s in about one run of four (`known-failures/narrow-split.toml`).
And one of 20,000 fresh hunted seeds, 942315, failed that had passed before: it has 30% loss on a route of 2 s, and I did not examine it.
