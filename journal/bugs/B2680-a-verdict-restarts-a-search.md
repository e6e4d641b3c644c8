# B2680: a verdict in one group restarted the search in the others

**Found by** a model, in [a trace of simulated splits](../after-a-fault.md).

**How it showed.** A third of an isolated site's views were decided 370 ms after their verdict, though they were prepared. The group of all members was among them.

**Cause.** A node in many groups tries one member of each lost site (T7). That was often a head whom it watches for another group. The verdict took that member off the list, and the next of its site then began two tries of its own.

**Fix.** `Muster` tries the next as soon as such a link is suspect. As many are tried as before, and are given as long. The cost is those dials in a fade too.

**Test.** `PromptSplitTest.aVerdictInOneGroupDoesNotRestartAnothersSearch`.
