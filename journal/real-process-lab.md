# Real processes: cuts, delay and many machines

**The problem.** 300 nodes want most of 32 cores, and four nodes want most of a one-core machine. Whatever the lab adds, in
CPU or in lateness, is charged to the protocol. The choices below were made on paper; only the figures are measured.

**One namespace, not one for each node.** Every node has its own address, all local. A packet on a perfect link then never
leaves loopback, and one routing rule for each site steers the rest into the delay line. This kernel has no netem.

**libnftables in the process, not the `nft` program.** The call returns when the rules are in force, so the moment of a cut is
known. It also allows a table with `flags owner`, which the kernel removes when the lab dies. Cuts drop in the input hook,
because a drop in the output hook fails the sender's system call.

*A mistake that followed from it:* a cut packet went through the delay line before it was dropped, and so would have loaded both
uplinks, which it does not on `sim`. Found by reading the two side by side. The line now skips cut pairs too.

**Ticks, not a waking for each packet or delivery.** In the first `relief-300` run the lab took 1.7 cores to delay the packets
and check 29.6 million deliveries. That run shared the machine with other work (87% busy), and the lab's sending was late
by 29 ms at p99 and 1.8 s at worst. Since then the lab's threads run at niceness -10, and the report says how many cores
others used.

**Many machines.** The schedule and the traffic follow from the seed, so only two things need agreeing: who is `busiest`, and
which machines are lost. Both go through machine 0, over connections opened before time 0. A heartbeat each second from a
thousand machines would have been a thousand packets a second on machine 0's one core, so machines probe two fixed peers
instead, and machine 0 hears only of silence. That left machine 0 as the one whose loss lost the run, so machine 1 now hears all the same, and stands in.

A loss is not fed into the schedule, because draws skip nodes that are down, and machines learn of it at different times.
It is laid over the steps instead: at once for the applications, and at its true time for the judges.

*Two things that the first run with a lost host got wrong.* The checker demanded views from the lost nodes for the time before
they were lost, though their records had gone with them. And messages confirmed in the view without them waited 7.2 s, until
the lab knew that they were gone; the protocol had known after 1 s.

**The lab's share of one core.** `relief-40` on ten namespaces, each pinned to one core of a machine that was busy with other work:

| the lab | cores, on each host |
| --- | --- |
| sending and reading in ticks of 4 ms, C1 compiler only | 0.145 |
| **ticks of 10 ms**, C1 only | 0.122, of which the delay line 0.056 |
| ticks of 10 ms, with C2 | 0.182 over these 28 s, while it was still compiling |

Machine 0 of `relief-4000`, run alone, first took 0.26 cores with hardly any deliveries. The guess was that drawing all 30,000
arrivals a second cost that; stack samples showed it was mostly rechecking, at every tick, each message whose view lacked a
member. With that done only after a touch, and other machines' groups skipped, it took 0.046.
