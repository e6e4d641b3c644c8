# What a change of view costs a member

**The problem.** On real nodes the install after a big split took 334 ms from the root to the last member, against 47 on the simulator, which charges no processor time.
A profile put 8 core-seconds in collection, hash maps and strings. One crash changes one name in a list of 300, yet each member did work for all 300, about ten times over.

**How it was measured.** The simulator ran 300 nodes in five groups of 100 to 300 on one thread, under async-profiler, with ten messages a second. One run was calm, one had a crash and a restart
every 1.5 s (18,877 installs), and one had three splits and heals (7,662). A cost is what the nodes' own code took beyond the calm run. Each figure is from one run, on one seed, on a shared machine.
The simulator shares the results of X25519 among its nodes, so it shows under half of that cost.

**The cause was the cache.** Between two views a member's rosters leave the cache, and a look-up by name then follows four or five pointers in turn. The rule is now that an install looks up no member that has not changed.

| change | crashes: ms | MB | splits: ms | MB |
| --- | --- | --- | --- | --- |
| `Roster` is made from the last by copying arrays, and `NameIndex` from the hashes alone | 2,266 to 848 | 1,367 to 995 | 708 to 120 | 425 to 347 |
| `Discrepancies` names the only devices on which a register and a view may differ | 2,620 to 950 | 461 to 286 | 1,056 to 690 | 281 to 226 |
| `Gaps` walks two lists in step, and `Warned` does nothing until the view or a timer says so | 680 to 182 | 607 to 64 | 832 to 252 | 436 to 244 |
| `SignedLeaves` looks for leaves only if it has heard any | 238 to 46 | 273 to 22 | 70 to 4 | 88 to 14 |
| `Keyring` takes over the last view's pair keys (not merged) | 1,748 to under the noise | 173 to 22 | 296 to under the noise | 36 to 5 |
| the whole, with all five | 16,300 to 5,000 | 4,780 to 3,430 | 5,900 to 1,700 | 2,245 to 1,846 |

Each row is the time under that part's own methods, with all five changes applied together; none was run alone. All three runs' reports were identical before and after.
The second calm run was 2 s dearer than the first, probably from other work on its core, which flatters the times. Against the first calm run the whole is 7,100 ms for crashes and 3,800 for splits.
So an install after a crash fell from 860 microseconds to between 270 and 380, and from 253 kB to 182. The time of an install on real nodes has not been measured again.

**The floor** is the curve arithmetic. Libsodium takes 33 microseconds to blind and 52 to agree, and a member does 6.3 of those for a view, which makes about 270.

**Considered, and not built.**

- A step could carry its parent's blinded subtree secret, which would spare each member a blinding for every level but one: about 70 microseconds. It adds 32 bytes a level, and changes the key's protocol, so it needs a second reader.
- OpenSSL agrees in 34 microseconds, but is expected to lose that again, since it blinds each secret that it is handed.
- The roster's digest still covers every member, and its three copies are a fifth of the allocation. Digests of runs of members could be reused, but would change every view's id, to save an estimated 25 microseconds.
- A sorted index of names would need no fall-back for hashes that a liar makes collide, but each look-up would take nine steps.

**What a real profile added.** With 36 processes in 16 groups, `RegisterExchange.poll` took 6% of the samples, and a fifth of that only asked whether the list of the missing was still complete. A change that skips this while the exchange rests is not merged, and its gain is not measured.
A run of 100 processes on three cores never formed its groups.

## Why some heals are called after 1.3 s

The first guess was the coordinator's longest gathering, which is 1.2 s. It was wrong: a trace showed the returning site's head attached after 150 ms, and reporting no need for a merge until a second later, in all its groups at once.

The head was [vetting](asking-before-trusting.md) its new parent (R7). `Vetter` asks three of the far peers that it remembers. When they answer, the next three take their places, but those are not asked until the next round, a second later.

Asking them at once took the median heal of two sites of ten, at 80 ms, from 1,763 to 853 ms and from 1,466 to 638. On nine networks of the survey the median heal was sooner in eight, and later in one (1.8 to 3.5 s).
The wait's p99 was worse in eight, by under 1% to 12%, and most on slow links. A second version therefore asks early only on a quick path and a wide uplink. It passed all 89 regression trials, and has not been through the survey. The second is merged, since `merge-storm` had gone over its ceiling: its slowest heal in two draws was 9.7 and 8.5 s before, and 7.9 s in the mean with the first version. The first also failed `narrow-radio`.
A node that has been quite alone still waits 1.25 s for its local network, as R7 demands.
