# A late copy must not cost a newer message

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem**, found by reading. A relay took any counter that did not rise for the start of a sender's
repeat, and dropped all that it had queued from that sender, so that two lots need not fit. But a sender
that has moved has copies on two ways, which meet at a common ancestor. A late copy from the old way then
threw out the repeat. The sequencer takes counters only in order (O2), so everything later from that sender
was refused too, until it repeated itself after 8 s. No promise was broken, but sends stalled.

`UpwardTest` shows it on the old code: of nine messages, a sequencer could take two after a late copy, and
none when the ways interleaved. We have not seen it in a run, nor looked for it in past ones.

**Options.**

- Drop nothing. That is right, but a thin uplink would carry both lots.
- Drop the newcomer if its counter is no higher. Wrong: the queue may hold 3 to 9 and lack 1 and 2.
- Keep each sender's waiting messages in a sorted set. Taken, as `Backlog`.

A sorted set is too dear for every message, and only matters when some wait. So while the link keeps up,
`Upward` passes messages on in the order of arrival, copies and all, and looks nothing up.

**What it did to a marginal case.** It changes histories, and `regressions/hunt-18128.toml` then missed its heal, at
10.7 s against 9.0 s before. Under seeds 1 to 64 that scenario missed 8 times before and 5 after, with the same mean
(7.6 s). So the fix stayed, and the scenario was left as it is.
