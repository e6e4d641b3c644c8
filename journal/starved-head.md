# A starved head, among crashes

**The problem.** Six real nodes collapsed as `storm-4000` had: one with 2% of a core, and two that restart in turn ([B541](bugs/B541-starved-window.md)).

## The cause

The guess was that each view admits more than it can number. That was true ([B542](bugs/B542-sealed-again-and-again.md)), but did not say why so little was numbered.
A log of each view showed a fast root that numbered one batch of about 17 messages, with up to 1,200 waiting. Its link to the starved head had a window of 6 KiB, for 15 groups.
With that window at 96 KiB and nothing else changed, one run missed nothing, and had 647 `unknown` outcomes.

## What each change gave

Each figure is one run's missed messages, of 52,500. The machine was shared, and busier in the later rows, so they do not compare well. The last had a load of about 100 on 32 cores.

| | missed | `unknown` |
| --- | --- | --- |
| as it was | 9,724; 10,253; 5,513 | 39,000 to 114,000 |
| a window that grows, and senders that back off | 0; 0; 17,884; 0; 0; 0 | 400 to 17,000 |
| and a starved head that stands aside | 6,031; 0; 0; 0; 0 | 50 to 5,300 |
| the same, on a full machine | 2,132; 3,192; 7,202; 1,102; 0 | |

So the aim of five runs in five was not met, and standing aside shows no gain of its own here.

## The root, and the heads that stayed

A build that logged every member's place each second showed two causes in the runs that still fell behind ([B545](bugs/B545-starved-root.md)).

1. **The starved node was the root** of five groups. Those were open for 60 to 70% of the time, and the others for 80 to 90%.
2. **It went on relaying for its neighbour** in ten groups, which were open for 30 to 50%. A roll call then passes through three of its cycles, and not one. It stood aside only for a near child; that it took this one for far is an inference.

| | missed, in runs at 2.1 or 2.2% of a core | median wait, s | missed at 1.6 to 1.9% |
| --- | --- | --- | --- |
| before | 0; 0 | 1.5; 4.4 | 4,017; 2,529 |
| any fit child will do, and a root stands aside at a merge | 0 | 1.0 | 7,405; 0 |
| a root stands aside at any view (since narrowed: not at one that [only loses members](bugs/B2685-a-starved-root-makes-a-crash-late.md)) | 0; 0; 0; 0; 0 | 0.7 to 1.6 | |

Those five had a load of 26 to 45 on 32 cores. **Five more, at loads of 77 to 174, missed 0; 4,183; 0; 11,868 and 4,724.** The two failures that were read had over 4,000 waiting before the first crash, and so before the root could move. In the worst, a client was also put out as slow. A last five, at loads of 16 to 51, missed nothing in four and 184 in one. Their longest waits were 45 to 72 s, against 9 to 46 s in the first five; whether later changes or the machine did that is not known.

Waiting for a merge, whose deadline has room for a second view, was a wrong guess. A starved root is so slow that each restart arrives within the view for a crash, and it saw no merge for 40 s.

A profile of the starved node is flat, and its loop has about 23 µs for each message. So a little below 2% it cannot deliver this load however little it relays. That ends in [late refusals](bugs/B840-default-hold-waited-in-vain.md).

## Larger cases

These are single simulated runs. The first collapse that the simulator showed was [its own](bugs/B848-simulated-node-stood-still.md).

| missed; wait p50, p99 in s | `7f75c2a6` | now |
| --- | --- | --- |
| `storm-96` | 2,134; 6.4, never | 0; 4.5, 54 |
| the same, seed 1 | 0; 6.2, 47 | 0; 3.9, 40 |
| the same at five sixths of its load | 0; 1.8, 16 | 0; 2.1, 18 |

At four thirds of its load about one message in six is missed, with or without the root's moving. `hot-300` had a p99 of 9.0 s before that, and 11.8 s after. So these stay [open](bugs/B849-slow-cores-fall-behind.md).
