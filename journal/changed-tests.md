# A second reading of the tests that changed since 7f75c2a6

A model that had written none of the changes read the diffs of the older tests, up to 0970123c, and asked of each whether it is as strict as it was.

| test | change | verdict |
| --- | --- | --- |
| `merge-storm` | a heal may take 8.5 s | The system got slower (B522). The bar of 5 s stands, and is expected to break. |
| `BeatsTest`, `ViewLatencyTest` | later verdicts | Likewise (B878). Every old figure stands as an expected failure. |
| `TakeoverTest`, `NarrowUplinkTest` | listed in `open-bugs.txt` | **Weaker:** 7 draws of 24, and 3 of 120, may fail (B522, B273). The assertions are unchanged. |
| `stragglers.toml` | 600 s for 200 | It was weaker, since the plant had thrice the time to show. It must now be caught under seven seeds of ten, not five. |
| `ExpiryTest` | a case deleted | Its fix was undone. `OpenStoreBugsTest` has that bug as an expected failure (B435). |
| `WordsIT`, `SweepTest`, `Pair`, `KeptCamp`, `ClientTest` | set-up moved or adapted | As strict. |
| `NarratorTest`, `RegisterTest`, `FalseLeaveTest`, `DyingJoinerTest`, `Safety` | more is asked | Stricter. |
| `AnnounceIT` | four cases use a deputy | The same assertions. An old copy of an authority now revokes by the clock, so it cannot be brought to miss in this way. |
| `HungDiskTest`, `AutosaveTest`, `KeptIT`, `FalseWitnessTest`, `DeputyTest`, `LongFrameTest` | other answers | Each follows a changed rule, and is as exact. |
| `KeptDiskTest` | two cases link a third node | **An easier case.** An emptied disk with that node away has a new test. An old disk has none beside it. |
| `KeptExchangeTest` | one case expects a gap too | As exact. |

Of the tests that had been weakened before 7f75c2a6, `FloodIT` has its rate again, and `Safety` checks for sends in a view that has ended. `TroubledViewsTest` and `IdleTest` keep their old figures as expected failures.
`WatchTest`, `OffloaderTest`, `MemberCapTest` and the trials' baselines are not restored. The two entries of `lab/costs.txt` were not measured again.

## The judges of the store's hunt

- A newcomer's needless gap after reboots was excused. It is a finding again, `UNDATED_GAP` (B994).
- Any device's absence excused a gap before an addendum. Now it must be the author's or a possible witness's. A device that is never added is a finding too, if the author and a witness with a sound disk were at hand.
- A replaced message could stay if its author's clock or disk had failed. That excuse is gone.
- `JudgeTest` has a case for a late client's `caught_up`.

Of seeds 1 to 2,000, eight then failed. Five are B994, 1702 is B734, and 1332 is [B1320](bugs/B1320-order-after-two-freezes.md).
In 348 a device got only a gap, and its one witness had a slow disk. Promise 9 allows that, so the judge has since asked for a sound disk.

## The testers' scripts

Of the 112 scripts that showed the known bugs on real processes, 109 pass at 0970123c, five at a time on four busy cores. One of the rest is [no bug](not-bugs.md).
The others, a SIGTERM one second after a start (B514) and a starved node among crashes, depend on having cores of their own. They were not repeated on idle ones.

## A planted fault that one seed could hide

`PlantedDataPathTest.aLinkThatRepairsNoMessagesIsCaught` asked that messages be missed under seed 1. The stalled view's end sends them again, and now and then that is in time: under one seed of five before the changes to a backlog's order, and two after.
Such a run still fails, by its needless view. The test now asks that each of three seeds fail, and that messages be missed under one at least. A second reader found that looser in one respect, since any seed may now be that one, and had the control run under all three.
That still left one redraw in sixteen red, since three seeds in a row can all be in time. It now plays further seeds, up to sixteen, until one has missed a message. Each must still fail with the fault, and pass without.

## Twelve that changed after ae18ae94

A model that had written none of these changes read each in full.

| test | verdict |
| --- | --- |
| `RecordTest`, `CursorsTest`, `HandoverTest`, `Region` | No assertion changed. Cases were added, or the set-up moved. |
| `VersionTest`, `Camp` | Stricter: version 8 is refused too, and `caughtUp` also needs the reader's barrier. |
| the hunt's `Hunt`, `Plan` and `Run` | An ordinary seed has the same dice, waits and judges. Only `--busy` waits on for as long as debts fall. |
| `SharedMapTest` | Three cases follow a changed design: only a marker's latest change is put, and a late one is put with its date. What clients are shown is asked as exactly. The played store now does the ranking, so that rests on `DatedPutTest`. |
| `GapsTest` | Three cases follow a changed promise (B1491). One had been deleted, and is back under the new promise. |
| `UnheardLeaveTest` | **Eased:** its fix gave the first case a second witness. That fix was undone, and the test is as it was. |
| `IndexDamageTest` | The older case is unchanged. A new one asserted nothing unless the neighbour caught up. It must now be told why it does not. |

## Cases that had been dropped or eased

| case | now |
| --- | --- |
| An emptied author's replacement and order, under a slow clock and a reboot | It is back in `HiddenByClocksTest`, and is expected to fail (B1410, B1411). It passed at 07192c7e. The order is lost even without the reboot. |
| Time switched off, beside a witness that stayed up (B435) | Expected to fail there too, since that cure is known. |
| A client that closes before it is accepted (B700) | `LocalUsersTest` asks again that it get in, and is expected to fail. |
| A burst, a change of view, a quiet group or an overload of all moves nobody | The four are back in `BalancerTest`, and pass. |
| A starved forwarder is left within 5 s | It is back, and is expected to fail (B1631). |
| A root rests on a full machine | It is back in `BatchClockTest`, and passes. |
| A kept message that is sent while the recorder's node starts on an empty disk | `ArchiveIT` sends one before it waits for the view. It has no `--min-members`, which a view that still lists the dead node could not meet. |
| A key that the same authority makes for the same name opens no store | It is a second case in `StoreKeyTest`, and passes. |
| The manual's figures are of two commits at most | They are of three, and one was not named. `PublishedFiguresTest` now also reads links, and is expected to fail (B78). |

## Tests that passed by luck

These pass their first draws, and fail others. Each now has its rate at a7c5580a in `open-bugs.txt`, which it may not exceed.

| test | draws that fail | bug |
| --- | --- | --- |
| `PowerCutTest.theyAlsoMeetWhenTheirRoutersReturnLater` | 26 of 100 | [B2831](bugs/B2831-late-heal-after-a-power-cut.md) |
| `PowerCutTest.twoThatWereNeverNeighboursMeet`, with 40 sites | 2 of 100 | B2831 |
| `NarrowUplinkTest.aShapersLargeBucketDoesNotPassForAWideUplink` | 6 of 100 | B879, with a smaller bucket |
| `SlowWifiTest.aLocalNetworkIsFoundIfItIsWiderThanTheUplink`, cases 2 and 3 | 2 and 1 of 100 | B2161, like its first case |
| `BalancerTest.childrenComeBackWhenTheLoadHasGone` | 4 of 29 | [B2832](bugs/B2832-overloaded-root-sheds-slowly.md) |
