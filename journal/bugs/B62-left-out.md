# B62: reachable members were left out of a view

**How it showed.** In 22 of 100 random networks a reachable member, or a whole site, was left out of a view, and missed what was said in it.

**Cause.** Three mechanisms. An invited member doubted its parent only while it held the invitation, so it attached and let go again. A member that had declined, because its head had left or it was moving, was taken to answer by another branch.
And when a head crashed before its first report, nobody looked for its site.

**Fix.** The doubt lasts until the parent answers. A root calls again, once, if a healthy member has declined and has not answered. A leaver no longer declines ahead of its `Gone`, which made the root decide before it looked for the leaver's children. A far child that has not reported stands for its site.
Of the same 100 networks, 10 still leave somebody out (with B63 to B65).
*Cost:* a roll call more where a member has declined in vain, and a wait for the orphans of a head.

Four more were mended later (T7, T9). A head that was cut off from all but its site took the site with it, since no member took an invitation that added a far link: now one from above the doubt is taken, and the head follows.
Only far children were asked to look for a silent peer, and never for a parent: now the best near child is too. A member finished a roll call under a stand-in root although the rest of its view had invited it: now it gives that call up.
And one that attached below a member that had answered was simply left out: now the root is told, and calls again once.
Sixteen members, thirty seeds each, runs with a short view before and after: a head cut off, 30 and 0; the root left with one member at 20 ms, 24 and 0; two ways in five cut at 280 ms, 16 and 0; halves that meet in one member at 600 ms, 28 and 9.
*Cost:* a few probes from a deputy at each suspicion, a check up the tree for each invitation, and several far links into one site until its head is back.

Three more showed in random networks at 600 ms. A member that had just taken over presumed everybody lost, and so did not look for one that moved away from under its call. A member crossed to a better tree alone while its root was moving there, and the call passed it by.
And a root in the old one's stead finished its roll call although the old one had greeted it. Three networks with eight such views now have none.

**Still open:** where the only way round is found after the other side has answered, as in those nine; and a merge that draws off part of a view. A root that is left with one member at 600 ms no longer shows it in 200 seeds; it did in about one of 25 before [B226](B226-declined-below-the-root.md) and the last fixes of [B93](B93-bridged-cut.md).

**Test.** `NobodyLeftOutTest`, of which the case of halves on long ways is expected to fail, and `DropoutTest`.

**Found by** review.

**A joiner that outranks the root** calls the roll without a view, and so misses nobody. If the view's tree was being mended then, whoever was still on the way was left out.
A member that such a joiner calls now looks for the rest of its own view before it answers, as a root would (T7). `StarvedMemberTest.aJoinerThatOutranksTheRootDoesNotLeaveItOut` fails without that, and passes 20 draws of 20 with it.
