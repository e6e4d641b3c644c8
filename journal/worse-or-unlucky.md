# Telling worse from unlucky in the lab's tests

## The problem

At 4fefa38b, one unused `entropy.nextLong()` in `Station` turned eight of the lab's tests red. Most scenarios had to pass their own draw, and
each open bug had to show in one of ten. So the suite could not judge any change to the protocol.

## What 4fefa38b really does

We played its 128 trials under many draws, more of them for the cheap ones: 44,520 runs, all in `lab/baseline.txt`. No run broke safety.
But 48 trials lost time in some run, where the old list excused 18. `slow-radio-2` had always passed, and fails one draw in three.

We had hoped for 30 draws of everything, before we knew that one draw of everything costs about 1,500 core-seconds. These have fewer: `cascade` 14, `known-failures/narrow-split` 28, `merge-storm` 7, `regressions/narrow-start` 26, `rekey-1200` 7, `rekey-300` 28, `relief-300` 5, `rough-links` 11, `satellite` 26, `starved-relief` 21, and the hunts 12 and 10 of each seed.

## The options

| option | why, or why not |
| --- | --- |
| Ten draws of everything, with bounds written by hand | 15,000 core-seconds a run. And the old bounds were untrue: `hunt-18128` was allowed 2 s, and 4fefa38b has been 9.8 s late in it. |
| No run may be worse than the baseline's worst | With 40 failing runs before and 10 after, unchanged code breaks that one time in five, for each kind of fault in each trial. |
| Any kind of fault that the baseline lacks is red | We built this first. From the kinds that had shown only once (Good-Turing) we expected 0.6 false alarms for each shift of the draws, most of them in open bugs. Now a new kind in an open bug gets more runs, and a ceiling. |
| A sequential test against the baseline, and a pooled one (chosen) | About 3,700 core-seconds, and more only where a trial looks worse. |

A clean trial is still red at its first failure. That is stricter than sampling allows, so some shifts will raise a false alarm,
and `draws extend` was the way to show that one was false. The old bounds on a single run remain in `Ceilings`, wherever 4fefa38b keeps them.

## Is it as strict?

Each row is 4fefa38b with one edit. The slowdowns were played only on `rekey-300` and the 74 trials that take under 1.5 s a run.

| edit | verdict |
| --- | --- |
| one, two or three unused `entropy.nextLong()` in `Station`'s constructor | green in all 128 trials, each at the first attempt |
| `FailureDetector.deadAtUs` 300 ms later | red in three; `hunt-804126` failed 7 of 10 runs, against 29 of 256 |
| `Coordinator.FROZEN_GATHER_US` 300 ms longer | red in two; `slow-radio-2` missed messages in 47 of 90 runs, against 293 of 1,171 |
| `Coordinator.GATHER_US` and `MAX_GATHER_US` 300 ms longer | **green** |

The last row shows a limit. The gate counts broken deadlines and bars, so a slowdown that stays inside them passes. `draws compare` prints the mean times for that.

`PlantedFaultsTest`, `ColdJvmTest`, `PerishableTest`, `SimulationTest` and `PictureTest` still play one draw. They passed with each of one to nine unused draws.
`AttackerTest` and `PlantedDeparturesTest` were not measured in this way.

Its first real use was on proved receipts. `slow-radio-3` failed 82 of 200 draws, against 3 of 200. It also found `hunt-342-shrunk` 20 ms later:
where a trial's lateness hardly varies, the gate allows next to nothing.

## Is it still as strict?

A model that wrote none of the code planted the same slowdowns in 0020f331. It played ten trials: six cheap open bugs among the regressions, the three slow radios and `rekey-300`. All ten are green without a plant.

| 300 ms more for | the ten trials | other tests |
| --- | --- | --- |
| the verdict | red in `hunt-3520` only | `BeatsTest` and `FailureDetectorTest` are red. In `ViewLatencyTest` a split takes 980 ms, against 680. |
| `FROZEN_GATHER_US` | red in `hunt-342-shrunk` and `hunt-3520` | In `ViewLatencyTest` a join takes 500 ms, against 200. |
| `GATHER_US` and `MAX_GATHER_US` | not played, since they missed it before | In `ViewLatencyTest` a new group takes 990 ms, against 690. |

So the trials alone had gone slack. `hunt-804126` and `slow-radio-2`, which caught the first two, now pass all ten draws with them. The code has gained more than the plant takes, and the baselines are still those of 4fefa38b.
Nothing forces them down, since an open bug that does not show is green. And `hunt-3520` is a poor witness: without a plant it left over 16 sends unanswered in 12 of 234 draws, against none, and passed only because the gate stops at 162.
That came with [the one admission limit](one-limit.md): 24 of 150 draws fail at bac6c6cb, and one just before it.

`draws record` would tighten the baselines, but a trial that becomes clean is then red at its first unlucky draw. We added `ViewLatencyTest` instead. It has no loss or jitter, so five of its six times were the same in every one of 30 or 60 draws, and the heal took 280 to 480 ms.

The planted faults of `PlantedFaultsTest`, `PlantedDeparturesTest` and `PlantedKeepingTest` all still apply, and all are caught.

## Baselines that can only tighten

By a7c5580a the slack was wide. `slow-radio-2` might fail 382 of 1,171 runs and failed none, `hunt-848920` 93 of 100 and none, `slow-drain` all 185 and 18. Three things kept it so.

| what | now |
| --- | --- |
| A bug that no longer showed was green. | A trial that fails less often than luck explains once in 1,000 times is red until it is recorded again. |
| `record` refused a sample if any worst case had risen, which luck alone often does. | The sample joins the old one, and the trial is held to both. It replaces the old one only if nothing has risen. We considered cutting the new amounts down to the old, but the file would then hold runs that never happened. |
| `extend` could add failures to a clean baseline. | It is gone. A clean trial that fails is traced. |

A clean trial is red at its first failure, so a few hundred clean runs must not make one: a true rate of 1% passes 200 runs one time in seven. Until it has 1,000, such a trial keeps its older sample, and is judged against the clean one by Fisher's test.

**A wrong guess:** that a new sample could set the ceilings for a single run. `rough-dishes` had missed 119 messages at worst in 45 runs, so the ceiling of 250 came to bind, and the next change to the protocol was red with 342. But the recorded commit itself missed 283 in draw 62. A small sample's worst is no bound. So the oldest sample stays and sets the ceilings, until one of 1,000 runs replaces it. A later one adds ceilings only for kinds that it never had, and for one run in thirty of its own. That still ends the 781 messages that `nat-crawl` might miss, in the draws that the tests play first.

`unanswered` had meant both an outcome that came after the run's end and one that never came. The second is now `no_outcome`, which no baseline excuses. Nor does a thin link, or a fault just before the end.

**What the slack had hidden.** `slow-radio-3` failed 195 of 1,315 runs, against its baseline's 33 ([B2830](bugs/B2830-probes-fill-a-slow-radio.md)). The gate had played two draws of it, at 40 ms each. A cheap trial that is not clean now gets 3 s of draws, up to 54.

## Replaced tests that had become weaker

| test | what was lost | now |
| --- | --- | --- |
| `PressureTest` | Waking 1 ms late is no pressure, and 12 ms late is the most. | Both are back as they were. |
| `OffloaderTest` | A parent sheds after an overload of one second. | It is back for a surge. Otherwise a second is meant to be borne. |
| `MemberCapTest` | Two joiners for the last place cost one roll call. | One draw in 100 costs two, so three races may cost four. |
| `IdleTest` | The bytes of a metered day under 1% loss. | It is back for a short way, over 16 minutes and at 9 MB. Through a relay it is 22 to 58 MB, and expected to fail (B330). |
| `WatchTest` | A pressed peer on a young link gets over 1.5 s more. | Only a starved peer gets more, and that is 1.395 s. The bound is 1.25. |
| `TroubledViewsTest` | A second view in a row numbers at most 3 kB, on any network. | On a thin uplink it is 6 to 9, and expected to fail (B28). An ample network is meant to go at full pace. |
| `ArrivalsTest` | A retained value counts from when it reached the bridge's socket. | That promise was [given up](bridge-on-the-store.md). |
