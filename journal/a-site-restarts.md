# A site that restarts

**The problem.** In [the quarter storm](quarter-runs.md) a valley of 48 restarted on empty disks, and healed in 3.8 s at the median and 8 to 10.6 s at worst. Its groups' sends waited up to 9 s.
Of 70 groups that such restarts touched in the full storm, about a third merged twice, mostly for one member.

**The limit.** A node needs two round trips for its peers' revocations, one to attach, one to be vetted, and two for the merge: under a second, and one view.
Its processor allows less. It makes about 800 pair keys, some 30 handshakes and 18 installs, beside three others on its core. We estimate that at 1 to 2 s.

## Reproducing it

At the prices of `one-core.toml`, with a native node's start, 240 simulated nodes healed in 2.7 s at worst. The simulator does not price the work of a poll, which is most of a cold node's.
At four times those prices and less traffic they took 3.5 s at the median and 8.3 at worst, much as the machines did. [`site-restart.toml`](results/site-restart.toml) is a smaller form of that.
Real nodes were no help: 240 of them on four cores were overloaded before the fault.

Samples of the simulator's stack show where a node's first six seconds go: 18% in roll calls and installs, 16% in the register, 8% in handshakes and 7% in pair keys. The last grows with the fleet, and would be over three times as much in the storm.
Our guesses were wrong. Few handshakes were shed, no wait for revocations reached its limit, and credentials are preloaded.

| what the trace showed | change |
| --- | --- |
| Three in four nodes waited a second for their second dial, since the first had reached a neighbour that was not listening yet. | Dial again after 250 and 500 ms. |
| Joiners hang from whoever they meet, and each such member vetted them for 0.3 to 1.2 s, unknown to the root. A second merge then had to wait until the first had settled. | Reports say that newcomers are on their way, and the root waits up to 2.5 s. |
| A joiner that was not yet under pressure outranked the root. Its call stopped the whole group and failed, and three or four views followed. | Joiners rank provisionally while their site elects its name. |
| The root took its tree for whole too soon. It counted members that moved twice, and did not expect those that had said that they were absent (R6). | A newcomer that is being vetted holds the merge whatever the count, and the absent count as missing. |
| A starved node made 16 pair keys in a poll, and every sender waited for them. | It made 64 for a while, which was taken back. Signature checks share that quota, so a key then came late in 3 draws of 10 of `OverloadTest`, and the gain below is within the noise. The last row was measured with it. |

## What each step gained

Each row is one run, and adds to the one above. The waits are those of the ten seconds after the restart.

| | seed | groups of 35 with a second merge | slowest heal, s | wait p99, s | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| before | 28 | 16 | 9.1 | 5.6 | 8.9 |
| the first three changes, which were not run apart | 28 | 6 | 6.0 | 3.5 | 5.5 |
| vetting holds the merge whatever the count | 28, 29, 30 | 1, 13, 2 | 4.9, 6.0, 5.4 | 3.6, 3.8, 2.5 | 4.2, 5.6, 5.2 |
| 64 keys in a poll | 28, 29, 30 | 1, 11, 2 | 5.2, 6.5, 4.4 | 3.3, 3.6, 2.4 | 3.9, 4.7, 4.2 |
| the absent count as missing | 29, 30 | 0, 0 | 4.3, 4.2 | 2.6, 2.2 | 3.5, 3.1 |

The calm wait p99 is about 1 s at these prices. Seed 28 alone would have hidden the last cause.

**Cost.** While a member is missing for good, a site without a label that restarts merges up to 2.5 s later. A site with a label elects no name, so only its vetting holds a merge.

**Found on the way.** The review of which links are near (D12) looked at every link every 50 ms for 5 s after any answer, and took 8% of the engine's time in a calm simulated fleet. It now waits 4 ms for each link. The gain was not measured.

**What is left.** After the merge a group's receipts still take about 2 s, while the new members install, make keys and move to their places. Sending a joiner the roster ahead of the merge would let it do that while nobody waits for it.
A joiner also greets over 200 times, mostly peers that are not in the group, which is under 5% of its work.

## Pair keys after all

At 4,000 nodes a restarted node needs about 1,500 pair keys, and not the 150 of our scenario. Its logs showed single entries waiting up to 2.9 s for their tags, until 13 s after the restart.
A starved node had 16 checks a poll for signatures, pair keys and registrations together. Each group's register took at least one in every turn, whatever the trickle allowed, and each of those had its whole table rebuilt for the disk.

Now each kind of work has its own quota, and a starved node makes 64 pair keys in a poll, which no longer delays signatures. On a machine that is over half busy, the registrations of members that are present are checked 25 at a time, once a second.

To get as many keys on the simulator, a throw-away build kept them by group. The scenario was `site-restart` with exchanges at 250 µs, checks at 200 and a fifth of each core taken. These changes were not run apart.

| seeds 1 and 2 | before | after |
| --- | --- | --- |
| longest wait for a tag, s | 3.4, 9.7 | under 0.3, 0.8 |
| wait p99, s | 4.8, 10.4 | 4.0, 5.1 |

What remains there is machines that are full. The simulator does not price the table's rebuilding.

**On machines this alone did not mend the restart.** In [three runs of the quarter](collector-pauses.md) tags still waited up to 2.4 s on the slowest machines, whose nodes were overrun, and used twice their calm processor time for 8 s.
The restart's slow waits fell only in the run that also had a change to the clock and [closed its views](closing-a-view.md). No cold node has been profiled on a machine.
