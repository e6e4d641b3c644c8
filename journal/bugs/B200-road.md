# B200: a crash split a side whose members stand along a road

**How it showed.** Eight nodes at 80 ms each reached only their neighbours, and one was killed. In two groups of twelve a side made two views, which took 4 to 9 s to merge.

**Cause.** The side's best member hung two hops below the break, so its tree had to turn over. A member that took its invitation while its own way was in doubt did not invite its former parent, whose only way it was.

**Fix.** It does, and the roll call waits for that one (T9). Of 100 choices of ranks 7 were late or had a short view, and none is now.
*Cost:* a greeting, and a wait of up to two round trips for a parent that does not follow.

It also makes `regressions/hunt-14313`, where a root is lost during a one-way cut at 600 ms, late in 70 draws of 150, against 53 without it. An invitation that the roll call does not wait for was as late (67), and left the road's short views. We keep the fix: a split loses messages, and a late key only holds them.

**Test.** `RoadTest`.

**Found by** a tester.
