# The lab's heap, touched too late

**The problem.** At 2124e6a every run of 300 nodes above load 1 failed. Seven seconds into the traffic the lab was 6 s behind in reading, and nodes put
its clients out as `slow`. The machine was half idle. On other machines the same loads had passed.

**How it was found.** Sampling each of the lab's threads once a second, from `/proc`, showed it in one run of 18 s. For three seconds the five readers spent 70% of their
time in the kernel and 3% in their own code, on 14,000 page faults a second each. That is 50 µs a fault: on a virtual machine the host must supply a page that the guest has never used.
The lab's collector, ZGC, takes small pages and does not collect in earnest until the heap has reached its 4 GB. So the readers paid for a million first touches, just as the traffic began.

**The choice.** The heap is sized by the number of nodes and touched before any of them starts. No limit, check, seed or option of a node changed. Someone who had not made the change
read it and the samples, and found the lab wrong before and as strict after.

| `relief-300`, seed 881, the same nodes | the lab's worst lag | wait p99 | violations |
| --- | --- | --- | --- |
| load 4, first 18 s: before, after | 5,112, 342 | 7,744, 774 | 478, 0 |
| load 5 | 6,783, 631 | 5,152, 780 | 1,282, 0 |
| load 10 | 5,145, 1,622 | 27,827, 3,048 | 6,474, 0 |

**Not built.** The readers keep an object for each delivery of the last 6 s, which costs the collector a core. Arrays would save that, but it was not the cause.
Huge pages for ZGC need a setting of the kernel that the lab should not change.

**Wrong guesses.** I had suspected the readers' cold code, and had compared two commits of the *nodes* in turn, which could show nothing. The report's own lag had
pointed at the lab from the start. Part of what [overload.md](overload.md) blames on a full machine may have been this too; that was not examined.
