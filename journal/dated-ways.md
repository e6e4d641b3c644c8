# Dated ways, and who is left out

**The problem.** About one draw in twenty of the regressions was late (B66, B75), and three surveyed networks in a hundred left a reachable member out of a view (B62). Earlier fixes had each added a rule for one trace.
This time some forty failing runs were traced frame by frame, and sorted by cause. Figures are from the simulator, and most rest on 12 to 32 draws, so only large differences mean anything.
A surveyed network costs 45 s of a core and seldom fails, so most traces came from the same networks shrunk to three nodes a site, with one kind of fault repeated.

## The causes

| cause | cure | gain |
| --- | --- | --- |
| A way to a dead root was passed on as sure, and a new root gave its call up for it. | Ways are dated (T4). Asking again after a loss is gone. | By itself: `hunt-14313` late in 7 of 24 draws, then 0 of 30; `hunt-804126`'s slowest split 5.1 s, then 4.0. |
| Any call in hand, even an old or early one, passed for proof of the root. The site of a dead head then told its inviter that all was well. | Only a dated lead or call is proof (T9). | With the next row: 68 members on two far levels and two crashes a second left somebody out in 6 of 16 seeds at cbf0e465, then in none. |
| A parent did not know who was below a child that had yet to report. It never sought a member that it had once given up. | It goes by the answers, and by verdicts of the last 5 s (T7). | |
| A leaver's orphans got one probe, and each searched the whole group. | They are waited for, and try their ancestors first (T5, T7). | Not measurable: 2 of 280 shrunk networks had shown it. |
| Orphans ran to a joiner that outranked their root, and it called the first few. | They mend their view first (T5). | By itself: 7 of 50 churning networks left somebody out, then 3. |
| A member crossed to a better tree alone, on an old offer, and no root missed a member of another view. | It asks again (T6), and latecomers have a frame that names their view (V5). | `hunt-18358` left somebody out in 4 of 12 draws, then 0, but in 4 of 10 on later code. Mean heals of `hunt-4719` 7.2 s, then 6.2. |
| The root waited for found members that were already in its tree, in an older view. | It calls, and waits during the call (T7). | By itself: `hunt-824819`'s slowest split 6.1 s, then 4.3. |
| Sides merged into a chain of five or six far links. | Flattening (T15). | By itself: mean heals of `hunt-5272` 7.5 s, then 6.8, and of `hunt-824819` 6.0, then 5.1. |
| A link with slow beats was first probed 3.3 s after its whole site was cut off. | A blackout probes all far links (L8). | `hunt-1021119` late in 3 of 100, then 2 of 362. |
| A leaver never again asked a peer that it had given up. | It does. | `hunt-820122` failed 11 of 865, then 0 of 200. |
| A joiner was put on probation for calls that the root had repeated for somebody else. | It is blamed only if its answer can have done harm (V19). | Seen once in `hunt-5796`, and once under churn. |

A marker also no longer waits for the proof of the one before (O13). Verdicts on links outside the tree come from beacons, introductions and greetings that were queued across a cut. Each still holds sends, as promise 5 demands.

## What failed

- **That the top of each fragment should seek the rest of its view** before it answers a stranger's call. It is the general cure for a merge that tears a view. But after a scattering most fragments really are short:
  mean heals of `hunt-824819` went from 5.6 to 7.8 s, and as many members were left out. The patch is `dev/alternatives/fragments-seek-their-view.patch`, against a draft of this work.
- **Refusing a way that leads through one's own child.** It fitted three traces, and changed hardly a run.
- **Dating leads alone.** Each hop of an invitation made it new again, so greetings need the date too.
- **Dates without counting calls.** A true invitation from deep in a tree then looked stale, and halves that meet in one member had a short view twice as often.
- **Inviting back only after a fresh lead.** A way round then took a round trip more, and `hunt-3411` was late in 38 of 40. The invitation is dated, so one with recent word now goes at once.
- **Calling again up to three times.** It changed one run of 56.
- **Never blaming a newcomer that answers.** One that spoils every attempt then held its group up for good.
- **Reporting as latecomers those who had said that they were in the tree.** That word could be from an earlier fade, and of the root that had since been lost: `fade-then-scatter` was late in 9 of 24.

Waiting for a fresh lead slows the reply to an invitation, and helpers held their answers for those replies: `hunt-4316` was late in 8 of 24. A helper now does not wait for a member that the root can reach.

An offer that was older than the view counted as one that the root had let pass. In `hunt-3520` a member then crossed alone, and took 8 s to fetch its old view's tail by way of the new root. The root's turn now starts with the view. That fetch is still as slow.

## Left

`hunt-3411` is in time by only 0.1 s. When a view changes the ranks during a heal, its new best member can hang from a tree of the old ranks: one draw of `hunt-18128` healed 16 s late.

A root that is left with one far member that is no head is found only after the rest have their view, in a third of the runs at 600 ms. They could know only by making every crash of a root a round trip slower.
The same trade decides B302: a fade that ends on a longer route looks like a cut for 0.8 s.
