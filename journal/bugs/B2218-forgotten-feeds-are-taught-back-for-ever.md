# B2218: beyond 2,048 expired files an idle group exchanges for ever

**Found by** the model tester of the store's fixes. It came with B2189.

**How it showed.** After 2,400 small files had expired, some while a member was off, three idle nodes passed 80 to 400 kB a second without end.

**Cause.** A node at the bound forgot its idlest feed for any that a neighbour offered. Two that had forgotten different ones taught them to each other in turn, and each counted as news.

**Fix.** At the bound, a feed that is empty at the neighbour takes no other's place, unless a gap may rest on it and the other is a file or a minute idler. Empty files are forgotten first.

**Cost.** Such nodes' fingerprints differ until those feeds are a week old, so they compare their files again at each change of view.

**Test.** `ExpiredFilesTest.nodesThatHaveForgottenDifferentFeedsComeToRest`.
