# Deep trees, and limits that took their delay for a queue

**The problem.** In [`storm-1000` on 250 machines](storm-1000.md#the-third-run) the busy group fell two minutes behind, while the mean machine was no busier than before the surge.

## The question for real machines

The simulator shows three limits of Harrow's own that hold such a group back, but it drains within seconds where the machines took minutes. One large machine cannot run 1,000 nodes at this load.
So: **with those three mended, what holds the busy group back on 250 one-core machines?** The build for that run logs each sequencer's limit, each blocked link and sender, and each member's depth.

`storm-4000` also has what no real run has had: sites of 200, a large site's restart, half a minute of crashes and cuts, and so many machines that a first packet is delayed.
So before 1,000 machines are spent on it: **does a quarter of it hold on 260?** That is just enough machines for the delay.

No smaller cluster can answer the last question, which is the target itself: **does `storm-4000` hold on 1,000 one-core machines?**
