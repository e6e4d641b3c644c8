# B87: one burst in many groups ended their views, and threw the sends away

**How it showed.** Seven nodes each sent 480 kB to each of 14 groups at once. All 14 views ended, and 697 of 784 sends were `unknown`.

**Cause.** Senders' windows are for each group, and one node is the root of all a site's groups. What waited there to be numbered spent its ration, which ended the views.

**Fix.** A node whose ration is spent first sheds what is on its way up, which senders repeat (O2). Only what has been numbered still ends a view, and never at the sequencer. *Cost:* what is shed waits 10 s or more for its repeat.

**Test.** `BurstInManyGroupsTest`. On real processes all 784 sends were `stable` within 17 s, and delivered everywhere. One view of the 14 still ended, probably as O9's last resort at a listener, and lost nothing.
With 40 groups a tester saw one or two such views in a run, and two `unknown` sends. So once half of its ration is spent, a sequencer now leaves no more than a quarter of a group's share unstable. Half a share was not enough. The test's second case shows it; the tester's script was not run again. *Cost:* such bursts may drain more slowly on long paths.

**Still open** where a listener is short of memory and the root is not, as when it is in many more groups. The test's third case shows that, and is expected to fail.

**Found by** a tester.
