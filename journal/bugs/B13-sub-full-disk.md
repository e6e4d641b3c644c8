# B13: `sub` to a full disk exited 0 in silence

**How it showed.** `harrow sub ops --count 3 --raw > /dev/full` ended at the first message, with status 0 and no error. So did
`status`.

**Cause.** `PrintStream` says only that some write failed. `sub` took that for a pipe whose reader had seen enough, and the other
commands never asked.

**Fix.** `Main` keeps the reason. Any command whose output was lost, other than to a broken pipe, says so in one line and exits
with 1. It costs nothing.

**Test.** `ScriptsIT.outputThatCannotBeWrittenIsAnErrorUnlessItsReaderHasSeenEnough`. The first case now exits 1, with "No space
left on device".

**Found by.** Review.
