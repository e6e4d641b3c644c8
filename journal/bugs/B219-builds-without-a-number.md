# B219: the builds between wire versions 1 and 2 were never named as another version

**How it showed.** A node built from 4681949 and a later one said "no answer" of each other.

**Cause.** The builds from f488d05 to 4681949 had a run key in their hello, and no version's number yet. Only the hello before theirs was known by its form.

**Fix.** Theirs is known too (S15), so such a node is named, and refused, when it dials. It costs nothing.

**Still open.** They drop our initiation as malformed, so one that never dials is "no answer". They would read it only with three zero bytes in the middle of the run key, in every handshake of every later version. That was not done for builds that were current for an hour.

**Test.** `VersionTest.soAreItsLastBuilds`, with hellos made by the test; no such build was run. `andTheyCanReadOurInitiation` is expected to fail.

**Found by** a tester.
