# Getting round the fixes

A review of ebea54a found wrong answers, and each was fixed. Someone who had written none of the fixes then tried to get round them, at b87f985.
The attacks used whole engines in `security`'s `Mesh`, which has no loss and unlimited bandwidth.

## The review's five demonstrations

| demonstration | at ebea54a | at b87f985 |
| --- | --- | --- |
| A held send goes out under a leaver's key | 15 of 15 runs | 0 of 15, and the leaver gets no install |
| Answers of 1 MiB end another group's views | 651 endings in 30 s | none, and all 300 sends are stable |
| A copied device key takes a member's seat | it read the next message | it reads nothing, and the member is seen to go |
| A root shows two members one key id | 8 digits matched | it still matches 8 in 1.4 s, but 24 are shown. **Its false lists and false `stable` remain** |
| The old key's window: the parent's last send after its verdict | 60 and 580 ms later | none. Members that have not been told still seal 48 and 360 messages |
| ... a heal with 400 revocations | 102,444 bytes | 1,607, against 1,701 with none |
| ... a day-old recording and today's memory | the plaintext | nothing |
| ... a false root, and a listed member that spoils its answers | sends for 600 s, and a stall of 300 s | **the same**. No fix was attempted, and SECURITY.md describes both |

## What got round a fix, and is mended

- **A joiner that leaves after its answer** has no view to be `Gone` from, so it says `Absent`. Its parent still sent it the install, and sealed a held
  message under that key, in 6 of 6 runs with round trips of 300 ms or more. The simulator's `SealCheck` does not look at `Absent`, so only `DepartedJoinerTest` guards this.
- **Beacons** that each name a better root were passed on at once, however full the link. Any enrolled device could so overflow a queue, and end every group's view.
- **A stall or a bad link that comes and goes** restarted the judge's clock each time. With one every 4 s, a group that had no view 39 s after a crash passed.
  `Interruptions` now lets the clock run on for the members that are never excused. It asks only that each has had a right view, since views may rightly go on changing.
  All 58 regression scenarios and the hunt's seeds 1 to 1,500 still pass.
- **Retained values.** A bridge took a refusal of its digest or of a value for success, and bulk is what a busy node refuses first. Also, ages were taken from a clock that
  stops during a suspension, so a laptop that had slept would have spread its stale value to all. That one was found by reading, and no machine was really suspended.
- **`pub`** named those who were missing when the outcome came. If a heal came first, it said "reached all" of a message that the returning member never got.

## Two more ways to reset a link, mended later

- **Held frames overflowed before a queue counted as flooded.** A node that compares revocations holds at most 2 MiB of its peer's frames, and the answer queued behind
  the 2 to 3 MiB that V15 let one group keep there. With 13 new revocations and such a queue, another group's view ended 9 times among its five members.
  Lowering V15's bound to 512 KiB looked like enough, and was for one round of sketches. But the queue fills again in each round: with frames of 16 KB the node held
  0.5, 1.0 and 1.5 MB after one, two and three rounds, and with frames of 512 KB two rounds reset the link, so that the node had not got the news 30 s later.
  The cause is that held frames are acknowledged, and so leave the sender's count. Now they stay in it until the holder says that the digest is settled, and three rounds
  hold 0.53 MB. Refusing to acknowledge them would deadlock, since the answer is behind them. `HeldFramesTest` fills the queue by hand.
- **An earlier credential of a name** needed only to dial. A link belongs to a name, so each handshake reset the running device's. In 30 s, the five members of a group
  that it was never granted saw 18 endings. Credentials of one generation have no order, so a node cannot tell which is the earlier. It asks instead whether the newcomer is
  granted all that it could disturb, and otherwise waits for a verdict on the peer (L1). A device that goes back to a narrower credential at a new address now
  waits for its second or third dial: 2.1 s instead of 0.1 s, and 6.2 s instead of 2.4 s with round trips of 600 ms. A serial number in the credential would also settle
  the case in which each has a grant that the other lacks, but would change every credential and the authority's ledger.

By reading only: the JDK's `SecureRandom` keeps the last bytes that it read from the kernel. With a copy of its mixing state that the collector left behind, they would give the latest secret drawn.

## What held

- 960 moves and restarts of two to five laptops, in random order, also on to each other's old addresses. All were together within 10 s.
- 48 returns of a node with an old or empty disk, which had missed 1 to 202 revocations. In 32 it first formed a view with the revoked thief, as it must be able to.
  After the heal no other member listed the thief, the thief heard nothing of theirs, and the node caught up within 10 s.
- Floods of greetings, nudges, warnings and attachments. A member that is lured back and forth sends its parent 100 small frames a second, flooded or not, which would take hours to fill a queue.
- Handshakes in pieces, key phases and the run key were only read, beside their tests. Nothing was found.

## Are the changed tests as strict?

- **The planted fault that takes an incarnation from the disk** had been replaced by one that needs no disk, so nothing showed that the lab gives a restarted node its disk back. Both now run.
- **The soak** had come to judge growth from however few samples there was time for. It fails again unless it has all 30.
- **`KeyAgreementTest`'s answer under another name** had gained a false run as well. Now only the name is false. Several checks refuse that, and removing two of them did not fail the test.
- **`ErasureTest`** makes up for the line that `SecretTest` lost: it failed for each of five wipes that were taken out in turn.
- **Order** is checked for each client and priority, which is all that is promised, and is checked as before where there is one priority. Neither checker asks that a higher priority does overtake.
- The others follow a changed format or ask for more. `RegressionTest` now forbids needless views in every scenario, and not in one.

## A second try, against the second timing layer

Someone who wrote neither of the last two fixes ran the attacks again. The overflow of held frames ended no view (it had ended 9), and nor did the earlier credential (18).
That credential still takes the link if its holder can forge the running device's address and read the replies, which ended a view 28 times in 30 s. Whoever can do that can cut the link anyway.
The attack with false lists was not carried over to the new frames.
