# B2290: `get` denies a file that the node holds

**Found by** the model tester of the commands and the bridge.

**Symptom.** Behind its author's backlog, `get --wait 300` said after 10 s that the node held no such message, while `log` listed it.

**Cause.** It looked by `follow`, which waits for the author's order.

**Fix.** It looks in the `log`. While that says that messages of the author are pending, it waits for as long as they keep coming within `--wait`.

**Test.** `StaleNewsIT.getFindsAFileThatHasOvertakenItsAuthorsBacklog`.
