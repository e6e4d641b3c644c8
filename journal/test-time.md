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

## At 19 minutes

The suite then grew to 1,184 s: about 10 minutes of simulations, 1.5 of small modules and 7.5 of `cli`. The simulations need only about 200 core-minutes, which is six minutes of 32 cores.

| found | changed |
| --- | --- |
| Failsafe 3.6 ignores `skipTests`. So every part that depends on `protocol` first ran Spin's 61 searches again, which take 252 s on one core. The lab, `security`, the small modules and `cli` each waited for that | `skipITs` too. It showed by accident, in a trial of the next change |
| `NobodyLeftOutTest` takes over 300 s by itself, and ran at the lowest priority, so it hardly began until the lab had ended | Classes tagged `long` are parts of their own, at normal priority |
| The lab's largest runs have four threads that go in step, in a pool that already had a thread for each core | A run reserves its cores, and the lab has three quarters of them |
| Four of `cli`'s classes ran at once, in the file system's order, after its unit tests | Six at once, in an order that starts the longest early. Its unit tests run with the small modules |

No test changed. The changes were made on two cores, and were not timed one by one. Eight classes at once would save about another minute, but give real nodes less slack.

## At 28 minutes

The real-process tests came to run twice, 6 minutes as the native program and then 10 on the JVM, with the machine mostly idle. The JVM's now start as soon as the small modules have ended, beside the rest of the native program's.
They do not start sooner, and no more classes run at once, since a starved node fails its test. No test changed.

**That saved under two minutes, and the aim of 25 was missed.** One run, on a machine that had other work, took 31: 16 for the simulations and builds, 4.5 until `node` and `web` had ended, and 10.5 on the JVM.
We had guessed two minutes for the small modules. Both runtimes' tests passed. The next step is to start the JVM's without waiting for those two, which needs a build directory of their own.
