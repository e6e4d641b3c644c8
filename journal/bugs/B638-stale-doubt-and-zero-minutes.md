# B638: "others may be missing" outlasted the doubt, and 20 s was "0 min"

- **Found by** the `page` tester, a model.
- **How it showed.** After a heal a line said "Saved on 3 devices; others may be missing" though all three had it. `--keep 20s` showed "kept for 0 min".
- **Cause.** The words went by whether the list was complete at the outcome. The lifetime was rounded down to minutes.
- **Fix.** `Tallies` compares the holders with the first complete list of those who belong. Short lifetimes are in seconds.
- **Test.** `WordsIT.aLineIsWithAllOnceTheNodeKnowsThatNobodyElseBelongs`, `ReadingIT.aShortLifetimeIsGivenInSeconds`.
