# B2291: `pub --once` goes on after a refused line, and sends one that was cut short

**Found by** the model tester of the commands and the bridge.

**Symptom.** A rerun delivered line 1 after line 1,000. An input that ended in mid-line was sent as an order, and the whole line was then refused under its token.

**Cause.** `pub` had many lines open at once, and took the end of its input for the end of a line.

**Fix.** Under `--once` each line waits for the one before it to be saved, and the first that is not ends the run. A last line without a newline is refused unless the input is a regular file, since editors save files so. The two examples do the same.

**Cost.** One sync of the disk for each line. On a busy machine 3,000 lines went at 125 a second, where they had gone at 2,100. A stream under `--once` also ends if its node stands still for longer than `--hold`.

**Test.** `OnceIT.noLineGoesAheadOfOneThatWasRefused`, `aLineThatAPipeCutShortIsNoOrder` and `norForTheExamples`.
