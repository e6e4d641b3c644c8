# B1123: `sub` ended if its node stopped during a first join

**Found by** a tester of the fixes, a model.

**How it showed.** It exited with 1, saying only "shutdown", although it outlasts any later restart.

**Cause.** It took the end of that join for a refusal, as the page had ([B1116](B1116-page-beside-a-stopping-node.md)).

**Fix.** It goes on, as `chat` does, and the library joins when the node is back.

**Test.** `StayTest`.
