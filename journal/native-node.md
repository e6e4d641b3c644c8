# A node compiled ahead of time

**The problem.** A JVM node's start took 2.6 to 4.3 s of processor time, so a site that restarted starved its own machines. In steady traffic it ran on the quick compiler's code, since the optimising one cost more than it saved ([the JVM](jvm.md), [the drill](warm-start.md)).

## The route

| option | what became of it |
| --- | --- |
| GraalVM with `native-maven-plugin` | No GraalVM was to be had from Maven Central, Debian or conda-forge. `build` uses one if it is installed, and that has never been run. |
| **The builder's jars from Maven Central, on a plain JDK** | Built. The driver, the runtime's C helpers, the foreign-function support and the JDK's static libraries are not published. A script, under 200 lines of C, a substitute for `Downcall` and the JDK's shared libraries stand in. |
| More of the JVM's own cache | It holds no machine code, so the compiling at each start stays. |

The builder is pinned by the hashes of its jars. GraalVM's later build files no longer publish it, so the next JDK may need a real GraalVM.

## The figures

All are from a virtual machine of 32 cores that other work kept full, with the variants in turn or side by side. Compare only within a table.

| one core, three times in turn | JVM | native |
| --- | --- | --- |
| a start until `hello`, processor time | 3.70 to 3.72 s | 0.023 to 0.025 s |
| the same, wall time | 5.2 to 5.4 s | 0.06 to 0.07 s |

On four busy cores, `status` took 0.9 to 1.3 s on the JVM and 0.07 to 0.08 s natively, and `pub` 1.2 s against 0.06 to 0.19 s (means of ten, twice). The shell scripts are a good part of what is left.

`lab/scripts/node-cost` ran three times, with eight nodes for each variant. Without profiles the compiler inlines only what it calls trivial, and the limits for that are the one setting that mattered.

| nodes, calls and nodes in a leaf that count as trivial | code | cost for like work | resident |
| --- | --- | --- | --- |
| the JVM | | 1.19, 1.19, 1.21, and its compiler | 105 MB |
| 20, 1, 40, as by default | 19 MB | 0.99, 1.02, 0.97 | 48 MB |
| **50, 3, 120, and no inlining of what no message passes through** | 27 MB | 0.96, 0.91, 0.92 | 55 MB |
| 80, 4, 160 | 49 MB | 0.88, 0.91, 0.93 | 75 MB |
| 130, 6, 250, with the same exceptions | 91 MB | not run: C calls were inlined, so the audit could not list them, and refused it | |

A native node that costs less also wakes more often, so in cores the gain is smaller: about 0.057 against 0.070. A C loop with like traffic takes 0.017, and the profile is flat, so the compiler cannot close that gap.
The resident memory is nearly all the program's file, which a machine's nodes share. A node's own was 9 to 14 MB in the soak.

What gained nothing, or failed:

- `-Xms32m` gained nothing. `-Xmn2m` gained 1 to 3%, and was left out since it was not tried in a flood. The collector is about 1% of a profile, so no other was tried.
- A fixed address gained 4% in an earlier trial. It was given up, since the process runs C on hostile input.
- Excluding `java.lang.invoke` from inlining built without a word, and then no datagram channel could be opened.

**The soak** was `security/soak/soak.toml` for 30 minutes on 16 native nodes, with the limits 80, 4 and 160. No promise was broken in 3,058,439 deliveries. Memory, threads and descriptors stayed flat. Its search for erased secrets needs a JVM's agent, so it has not been made in a native process.

**The drill, the cache and the desugaring stay.** They are all that the JVM has on other processors, and the cache still serves `web`, `mqtt`, `chat` and `ca` everywhere.

## What makes it trustworthy

**Stubs.** The JDK's libraries import about 150 functions of HotSpot, and most are stubs that abort. That no test reached one proved little. `audit` follows the machine code and the relocations from every C function that the program can call.
It found a real one: loading `libmanagement_ext`, as any use of `OperatingSystemMXBean` does, would have aborted. Its first version cried wolf 60 times, because it merged static tables of the same name, and took every native method that the builder had looked at for one that it had compiled.

**Secrets.** The builder lists the class of each object that it builds in, and the audit refuses keys and generators. Harrow's classes are initialised at run time, but for constants that the builder can work out with no call to the outside.

**Staleness.** The program lies inside the image that it was compiled from, and appears there by one rename. So there is no date to compare.

**Options.** Native Image takes `-D` and `-X` arguments from anywhere on the line, so it would have swallowed such a message of `pub`. Turning its parser off also turned off its start-up hooks, without a word, and the first client that hung up killed the node by SIGPIPE. `Entry` now runs them. The tests of real processes found this, as they found a record that `netcheck --json` reads by reflection.

**Quick commands show what slow ones hid.** Two nodes that first meet through a relay sometimes install a view at one end only, and a common one 0.36 s later. A `pub` that took longer than that to start never sent in the first. Its outcome there is `partial`, which is true.
