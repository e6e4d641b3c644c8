# Naming the devices that trouble a group without being listed

**The problem.** A past member that has not been revoked should gain nothing except by joining under its own name. But its
call, or its attach and report, is a joiner's, so it could end views and hold the group up without ever being listed. It could do
as much by joining and leaving. What it gained was anonymity: the remedy was to revoke it, and nothing said whom to revoke.
`waiting_for` shows a name only while one attempt waits, and shows nothing of a parent that never calls.

**The ways,** from reading every frame that a node takes from a peer which its view does not list. `Sabotage` plays each.

| as | it | and so |
| --- | --- | --- |
| parent | invites a member with a false Hello, and says no more | the tree turns over to hang from it, and sends stop |
| | the same, and lets go with Gone, or with a false Lead, and invites again | sends stop meanwhile |
| | greets the root as a better tree | messages flow, but nobody can call the roll |
| | calls, and never decides | the view ends |
| | calls on a doubt, and dismisses | sends are held; a sequencer ends the view |
| child | reports a need, and does not answer | the view ends, and the call waits about 6 s |
| | reports a need, and declines or detaches | a new view each time |
| | answers with a member listed twice | the root can make no view at all |
| | attaches, and says no more | everyone else's roll calls wait about 6 s |
| neither | nudges a member on a long way again and again | that member puts off its answer (T9) |

The last had not been known. A Gone from a device that is no neighbour, and an Alarm or an acknowledgement, change nothing.

**What is counted.** Blaming each failed attempt on somebody would need a rule for each way, and the silent parent makes no
attempt. What all have in common is that the device takes part at some honest node and does not come into a view. So that node
marks it, at most every 5 s, and names it at the fifth mark (V13): after 20 s of one attack, or at the fifth of several, however far apart.
Only a view that lists the device clears its marks. Were time to clear them, an attacker would only have to be slow.

Three cases needed care. Each has a test that fails without it, but for the last.

- A member that has said Gone is still in the last view, and can keep the next from being installed. It counts as unlisted.
- In each new view a root hangs itself from a missing better that is running (T7). One that has restarted and stays out of the group would be
  named after five views, for saying "absent". So a parent that has claimed no place is not marked for its first 1.6 s.
- A backup is not marked, since a lying Lead can have a member attach to any device at all (T10). It is marked if it calls.

**How often honest nodes are named.** On the simulator, at c7df8c3 with this change and a line that printed every mark after the first:

| runs | second marks | third | named |
| --- | --- | --- | --- |
| `lab hunt`, seeds 1 to 2,000 | 246 | 0 | 0 |
| `relief-60` | 0 | 0 | 0 |
| the soak's scenario, 30 minutes of faults | 0 | 0 | 0 |
| `merge-storm` | 66 | 0 | 0 |
| `quiet-radio` | 108 | 1 | 0 |
| `rough-links`, `satellite`, `scattered-satellite`, `thin-uplinks`, `cascade`, `frozen-machines` | 0 | 0 | 0 |

The hunt's scenarios are short, so its column of third marks says more than its last. Starved nodes whose groups take minutes to form
were not counted, and would be named. `relief-60`'s report is identical with and without the change.

**Why nobody is barred.** A name is no verdict. While one device spoils every attempt, an honest joiner cannot get in either, and
is named beside it (`UnlistedTest` shows this); a member that was lured away can be named by those who then follow it. Barring the named would let an attacker have honest
nodes shut out, and would let a long fault do the same, against the promise that a healed group has one key within 10 s. A
bar at one node would only send the attacker to the next, and one that spread would be a revocation that any member could issue.
And a barred attacker could still join and leave without end. So the decision stays with the authority.

**The first blow.** Counting to five left a device four unnamed blows at each member, which joining and leaving would not have given it.
Warning sooner would name honest nodes in every large merge. So the warning stays, and beneath it each join that no view has completed in 10 s is logged and counted.
To keep the view open instead, its old root would have to call off every merge that stalls, though members that had answered could not know whether the other side had installed them. That was not built.

`AnonymityTest` sends random runs of forged frames. Of 5,000, the group noticed 887, and each of those left the name. It found nothing new, and a reader found two holes: a missing better that
lets go just before its trial ends, and so keeps the root from ever calling, and a victim that leaves within the 10 s. Both are closed, and each has a test that fails without that.

**What it still gets away with** is in [SECURITY.md](../SECURITY.md#a-granted-device-that-is-not-in-the-view).

**Wrong guesses.** A parent that lured a member and was gone in the same round trip was expected to leave the tree turned over, and so to end
the view. In the test it ended none. The nudges did nothing at first either: that attacker happened to outrank the root, and nobody is
offered a way to a worse root than itself.
