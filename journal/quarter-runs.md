# The quarter storm, on machines

**The questions.** The simulator prices a packet by guess, and runs no compiled node. So 260 one-core machines, the fewest that `storm-quarter` takes, are asked two things.
What does the native node gain by itself? And do forwarders that are placed by measured capacity, on one clock, end the collapse there as they do in the simulator?

## What the logs show of the run with forwarders

These are observations from one run's logs, which list only views and bottlenecks. No cause was confirmed.

- **The two late heals were second merges.** A valley of 48 restarted on empty disks at 103 s. In `ops-127` and `ops-2` a first merge came after 2.9 and 3.8 s, and left out two members and one. The second came 6.6 and 6.3 s after the first.
  One node was left out of both, and got its first view in three other groups only after 6 to 8 s. Why it missed the calls, and why the next took so long, the logs do not say.
- **The restarted valley was short of processor time.** Seven of the nine bottlenecks found in those seconds were the processors of two of its nodes. A site that starts has no loads to go by, and its heads are fixed by rank.
- **The crash of the busiest node was not slow to mend.** It had made the busy group's first view. All 299 others had a new one within 1.73 s, but sends waited up to 11 s.
  Four seconds after that view the group blamed the uplink of one valley's head, although no uplink was capped. So that head seems to have taken its own delays, or the backlog's burst, for congestion. Early calls no longer trust such a measure, but the pace of sending does.
- Just over half of all views were prepared, against 2% before. Members changed their ideal parent 19,126 times in 190 s, which is about once for each membership.
