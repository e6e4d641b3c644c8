# What a record of gaps and lists can ask

**The problem.** A judge of recorded runs, written by a model against 7f75c2a6, objected to three kinds of answer. They were first put down to its old rules. That was a wrong guess: each had a fault behind it, [B990](bugs/B990-visitor-gets-a-rejoin-gap.md), [B991](bugs/B991-old-list-is-called-complete.md) and [B992](bugs/B992-gap-for-a-quick-return.md).

In these cases Harrow does not meet that judge. `outside` has a rule for each.

| the judge asks | why not | the rule in `outside` |
| --- | --- | --- |
| No gap names a member whose leave was confirmed. | A root can leave with more messages than its uplink carries in the 5 s of a leave. The same judge then demands a gap (B470). And a listener that was paused can install a view before the leaver's word reaches it, when all that it knows is that the leaver is out of touch. | `calm_causes_no_gap` |
| A join without a position never gets a `rejoin` gap. | A program that reconnects in that way would miss messages in silence (B482). | `bare_returns_are_told` |
| A complete list has every device that a member of the view met over a second ago. | A cut is suspected only at its own edge of the tree, and members above that edge hear of it at the verdict. Telling them sooner would shorten that time and not end it. It is among [the limits](../docs/limits.md). | `missing_is_remembered` |
| A gap comes for whatever a device that belongs says elsewhere. | One that left politely and talks apart looks the same as one that is silent, and the same judge forbids a gap for that. It is named as missing, and the gap comes with its return. If it resigns instead, neither holds, and that is a defect: [B1231](bugs/B1231-talk-apart-and-resign.md). | `missing_is_remembered` |

In 600 simulated runs of overlapping leaves, joins and pauses, 21 of 4,046 confirmed leaves were told as gaps. All but one had a pause. In that one, three of four members left within 0.6 s.
A root that left amid steady talk, over 256 kbit/s with 2% loss, had a message more than the rest in 1 run of 60. It could stop numbering a round trip earlier, but every leave would then leave a round trip's sends `unknown`. That was not built.

## Its other objections

A model recorded thirteen more runs of 5 to 14 real nodes, to trace these. The last three rows showed only under overload, at 25 sends a second over 128 kbit/s.

| the judge says | what had happened | at fault |
| --- | --- | --- |
| A view came in the calm (P24, P25), once. | A node without a client had come back by itself (H5), and left 10 s later. The judge counts only its coming as a cause. | the judge |
| Dates are late (P69), in 18 of 801 cases of one run. | They were up to 2.8 s late, on links that queued for seconds. O17 allows as long as the view took to settle. | Harrow: [B815](bugs/B815-short-wait-does-not-age.md) |
| Messages are not deleted, or expire with no gap (P76). | The run ended 50 s after its load, with the exchange still under way, and a message that waits for its turn does not expire (H6). A shorter run of that seed, given 240 s, needed 92 s and had no breach. | the judge's time limit |
| A message was missed with no gap (P62). | In the case that was traced, the send was held for 18 s, and went out after the listener's node had been killed. | the judge |

P70 held in every run, so its earlier breaches are not traced.
