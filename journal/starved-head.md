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

## What is left

In the runs that fail, the backlog is in the thousands before the first crash. In some the starved node was the root of three to seven groups, to judge by its log, and a root does not stand aside ([B545](bugs/B545-starved-root.md)).
A send with the default hold still waits its 30 s before it is refused. Nothing larger than these six nodes was played.
