# A version for each build

In a trial of a rolling upgrade, both builds called themselves 0.2.0, and a running node gave no version at all. Nobody could tell which devices were done.

| option | why, or why not |
| --- | --- |
| The time of the build | Two builds of the same sources would differ, and the native program's build is meant to be repeatable. |
| `git describe` | It has an order and names a commit. But a tarball has no git, a shallow clone counts otherwise, and all uncommitted edits look alike. |
| A hash of the jar | It misses the launcher's options and the native program's own sources, and changes with the compiler. |
| A hash of the sources (chosen) | It needs only the files. They are those for which the launcher rebuilds, so an edit to a test or a guide changes nothing. |

The price is that two versions have no order. So packages keep the plain release number, which apt compares.
To find a version's commit, run `./harrow --version` at the release tags or candidates in question.

The hash reaches the code as a resource. A generated constant would have had Maven compile the node, and all that uses it, after an edit anywhere.
