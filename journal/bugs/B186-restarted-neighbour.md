# B186: a neighbour that had just restarted took a head's orphans into a view of their own

**How it showed.** In two random networks of 84, with a node restarting every second, a site's members made a view of four although the rest of the group could be reached, and missed what was said in it.

**Cause.** An orphan prefers a better member of its own site to any other parent (T5), even if that has restarted and is in no view. Such a one is the root of its own tree, and calls the roll of whoever attaches at once.

**Fix.** A search passes over a device that the view does not list, unless its root is as good as the view's. They merge afterwards.
*Cost:* orphans that find nobody else may make a view before they merge with it.

The same happened after the search had ended, and above all when the root itself restarted: at 570 ms, 30 runs with six such restarts each had 72 short views, and still about 9 with B195's fix. Now a merge passes such a device over too, and so does a search even if it is the old root. Those runs have none.
*Cost:* a root that restarts within a second or two now always causes two views, one without it and one with it.

**Test.** `NobodyLeftOutTest.aMemberRestartsAsItsHeadCrashes`, four of whose six cases fail without it, and `BarsTest.rootRestarts`.

**Found by** review.
