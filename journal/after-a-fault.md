# Between a fault and its messages' outcomes

**The problem.** Five splits of `storm-4000` were late, and a slow wait spent 738 ms in noticing. In `relief-300` the messages that a fault hits are the slowest hundredth.

**The method.** A throw-away trace printed every suspicion, verdict, call and install, and what each root was waiting for. [The scenarios](results/after-a-fault/) are simulated, and each figure is one run.
`relief` has `relief-300`'s links and faults, with 104 nodes in 62 s. `wide` has the storm's links and many sites, so its far links are as quiet as the storm's. `big` has its large sites and a surging group.

## Where the time went

| step | ms after the fault | what came of it |
| --- | --- | --- |
| suspicion | 220 to 500 | |
| the verdict on a busy far link | 885 | It is the floor of [B302](bugs/B302-fade-onto-a-longer-route.md), except for a crashed head: [B2683](bugs/B2683-a-dead-head-is-awaited-by-another-route.md) |
| the same on a quieter one | 1,100 to 1,300 | [B2681](bugs/B2681-quiet-links-wait-for-a-beat.md) |
| the decision, in a third of an isolated site's groups | 370 more | [B2680](bugs/B2680-a-verdict-restarts-a-search.md) |
| sends on the side without the sequencer | two more confirmations | [B2682](bugs/B2682-sends-sealed-for-a-lost-sequencer.md) |
| a very busy group's flush | all that was sent since the fault | [B2684](bugs/B2684-a-cut-site-stops-a-busy-group.md) |
| a second view under a starved root | 5,100 to 8,600 | [B2685](bugs/B2685-a-starved-root-makes-a-crash-late.md) |

Of the views for a loss, 96 to 99% were prepared, and none of these runs had a retry. Heals supplied 3% of `relief`'s waits over 400 ms.

## What each gave

The first three were run only together. Each has a test that shows it alone.

| | before | B2680 to B2682 | and B2683 | all |
| --- | --- | --- | --- | --- |
| `relief`, 501: the slowest split of each cut, ms | 1,292, 1,369, 1,278 | 970, 1,010, 996 | 970, 996, 990 | |
| its crash, median | 942 | 940 | 741 | |
| its sends that were made again | 493 | 392 | 393 | |
| its wait p99, had it lasted 150 s | 571 | 553 | 531 | |
| `wide`, 503, on `one-core.toml`: nine verdicts in ten, ms | 1,173 | 1,015 | | |
| its wait p99; sends made again | 1,202; 615 | 1,119; 324 | | |
| `wide`, 505, on stalling machines: the same | 1,387; 682 | | | 1,363; 412 |
| its split of four valleys: median, slowest | 1,114, 1,720 | | | 1,114, 1,802 |

**On stalling machines the splits are no quicker.** The verdict comes sooner there too, but the prepared view is not ready by then.

## What stands in the way

- **`relief-300` cannot have a p99 of 400 ms while a fade may end on a longer route.** Each of its three cuts hits about nine tenths of the traffic. No view can reach the senders within 0.92 s of a cut, so all that is sent in the first 0.5 s, or was under way, waits over 400 ms.
  That is 1.7 s of traffic in 150, which is over a hundredth, before the crash and with free processors. Without that allowance the verdict would come after 0.65 s.
- **Searches.** A member answers an early call only once it has tried the lost twice, 250 ms apart. With a convoy's round trip and a late suspicion, that ends 1.1 to 1.4 s after the fault. Closer tries would gain up to 125 ms, at some risk of leaving members out. Not built.
- **Sends that were sealed before the suspicion,** on the side without the sequencer, still wait for a proof and then for their second try.
- **A surging group on full machines.** In `big` its members were 280 entries behind at the decision, and installed 0.55 s later. The sequencer had held nothing back, so B2684 was a wrong guess for that run.

Three of the storm's five late splits followed the cut of the valleys, and none of these runs reproduced them.

## A calm stretch of 14.4 was a draw

The flooded survey from 907570470 had a calm p95 of 14.4, against 7.6 at `ae18ae94`. That is its one worst network, 907570472, whose flood falls in the calm seconds.
Under six other seeds that network's calm median was 1.8 to 3.5 s at `ae18ae94`, with a mean of 2.5. At `2d320142` it was 0.6 to 3.7 s, with a mean of 1.8.

## On other networks

The first 21 networks of the survey from 887541480 had a median wait p99 of 1.00 times what it was, and none left a member out. That run was before B2686.
One of them, 887541496, had a split of 5.2 s, where it had taken 4.2. It has twenty groups on radios of 250 kbit/s. Under five other seeds its slowest split took 3.8 to 5.0 s before these changes, and 3.8 to 4.6 s after. So we take that for a draw of B71.
