# B62: reachable members were left out of a view

**How it showed.** In 22 of 100 random networks a reachable member, or a whole site, was left out of a view, and missed what was said in it.

**Cause.** Three mechanisms. An invited member doubted its parent only while it held the invitation, so it attached and let go again. A member that had declined, because its head had left or it was moving, was taken to answer by another branch.
And when a head crashed before its first report, nobody looked for its site.

**Fix.** The doubt lasts until the parent answers. A root calls again, once, if a healthy member has declined and has not answered. A leaver no longer declines ahead of its `Gone`, which made the root decide before it looked for the leaver's children. A far child that has not reported stands for its site.
Of the same 100 networks, 10 still leave somebody out (with B63 to B65).
*Cost:* a roll call more where a member has declined in vain, and a wait for the orphans of a head.

**Still open:** a head that is cut off from all but its own site takes the site with it for one view, since its members accept no invitation that adds a far link. No fix was tried. Most of the rest is not traced.

**Test.** `NobodyLeftOutTest`, whose last case is expected to fail. The three networks that showed the mechanisms now leave nobody out on the simulator.

**Found by** review.
