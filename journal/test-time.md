# Running the tests side by side

**The problem.** `./harrow test` took 884 s on 32 cores, and left most of them idle. Three parts were nearly all of it.

| part | before | after | how |
| --- | --- | --- | --- |
| Spin's 27 searches | 169 s | 46 s | one at a time for every four cores |
| the lab's tests | 360 s | 93 s | the same |
| the real-process tests in `cli` | 414 s | 154 s | one class at a time for every eight cores |

These are single runs on a machine that had other work. Those before are from a whole run that took 1,076 s, and its last two
include compiling and `cli`'s unit tests, about 30 s each. No test changed. On two cores everything still runs in turn.

**Not done.** Maven could also build modules side by side. But simulations fill every core, and real nodes have real
deadlines, so the two kinds never overlap. `HostsIT`, at two minutes, now sets the time of `cli`.
