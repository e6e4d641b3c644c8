# A node compiled ahead of time

**The problem.** A JVM node's start took 2.6 to 4.3 s of processor time, so a site that restarted starved its own machines. In steady traffic it ran on the quick compiler's code, since the optimising one cost more than it saved ([the JVM](jvm.md), [the drill](warm-start.md)).

## The route

| option | what became of it |
| --- | --- |
| GraalVM with `native-maven-plugin` | No GraalVM was to be had from Maven Central, Debian or conda-forge. `build` uses one if it is installed, and that has never been run. |
| **The builder's jars from Maven Central, on a plain JDK** | Built. The driver, the runtime's C helpers, the foreign-function support and the JDK's static libraries are not published. A script, under 200 lines of C, a substitute for `Downcall` and the JDK's shared libraries stand in. |
| More of the JVM's own cache | It holds no machine code, so the compiling at each start stays. |

The builder is pinned by the hashes of its jars. GraalVM's later build files no longer publish it, so the next JDK may need a real GraalVM.

## What makes it trustworthy

**Stubs.** The JDK's libraries import about 150 functions of HotSpot, and most are stubs that abort. That no test reached one proved little. `audit` follows the machine code and the relocations from every C function that the program can call.
It found a real one: loading `libmanagement_ext`, as any use of `OperatingSystemMXBean` does, would have aborted. Its first version cried wolf 60 times, because it merged static tables of the same name, and took every native method that the builder had looked at for one that it had compiled.

**Secrets.** The builder lists the class of each object that it builds in, and the audit refuses keys and generators. Harrow's classes are initialised at run time, but for constants that the builder can work out with no call to the outside.

**Staleness.** The program lies inside the image that it was compiled from, and appears there by one rename. So there is no date to compare.

**Options.** Native Image takes `-D` and `-X` arguments from anywhere on the line, so it would have swallowed such a message of `pub`. Turning its parser off also turned off its start-up hooks, without a word, and the first client that hung up killed the node by SIGPIPE. `Entry` now runs them. The tests of real processes found this, as they found a record that `netcheck --json` reads by reflection.

**Quick commands show what slow ones hid.** Two nodes that first meet through a relay sometimes install a view at one end only, and a common one 0.36 s later. A `pub` that took longer than that to start never sent in the first. Its outcome there is `partial`, which is true.
