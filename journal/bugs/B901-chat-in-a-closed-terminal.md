# B901: `chat` acknowledged what it could not write to a closed terminal

**Found by** the tester of clients and connectors, a model.

**How it showed.** 2 and 3 of 400 kept messages were shown by no run.

**Cause.** It asked standard output for errors, but wrote through JLine's own writer.

**Fix.** The screen says whether it is sound.

**Test.** `TerminalScreenTest`.
