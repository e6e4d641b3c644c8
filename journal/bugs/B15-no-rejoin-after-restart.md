# B15: after a polite restart of the node, no client rejoined its groups

**How it showed.** After SIGTERM and a new start, `sub` had exited, `chat` and the bridge ran on outside their groups, and `pub`
refused every line. After SIGKILL all came back. A bridge that was put out as `slow` stayed out.

**Cause.** The library worked out what to rejoin from the memberships that were open when the connection ended. A polite node says
`left` first, so there were none. A rejoin that met a second stop was given up too.

**Fix.** The client keeps the set of groups that it wants to be in. A group enters it with its first view, and goes only on
`leave`, on `slow`, or when the node refuses it. A refused rejoin ends with `Left`. `sub`, `chat` and `pub` exit with 1 on that
and on `slow`, even while they wait for input. The bridge joins again after `slow`, and once more at the next connection
in case the node stopped during that join. It costs nothing.

**Test.** Four cases in `ClientTest`, from `aNodeThatStopsPolitelyIsRejoinedToo` on; `RestartIT` with the three commands as
processes; `WireTest.aBridgeThatWasPutOutAsSlowJoinsAgain` and `theBridgeComesBackToAGroupThatItWasPutOutOf`. In the first cases, all four programs and the slow bridge now come
back.

**Found by.** Review.
