# B45: the commands passed others' escape sequences to the terminal

**How it showed.** An enrolled device with no grant put escapes in its site label, and `harrow status` showed a false list of
members. `harrow sub ops &` in a script wrote a member's escapes to the terminal, and hid the sender.

**Cause.** Only payloads were filtered, and `sub` filtered them only if its input was a terminal too.

**Fix.** Names, labels and reasons lose their control and format characters in `status`, `netcheck`, `sub`, `chat`, `pub`, error
lines and the node's log, whatever the wire lets through. `--json` escapes those that Jackson leaves, such as U+009B. `sub` looks
at its output alone, and filters on a terminal even with `--raw`. A pipe or a file still gets each message unchanged, so `harrow
sub ops | cat` is as unsafe as `cat`.

**Test.** `EscapesIT` runs ten command lines on a pseudo-terminal, against a node that the test plays; and `LogEscapesTest`.
Neither first case shows an escape now.

**Found by.** Review.
