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
and `draws extend` is the way to show that one was false. The old bounds on a single run remain in `Ceilings`, wherever 4fefa38b keeps them.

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
