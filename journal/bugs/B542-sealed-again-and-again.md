# B542: under overload each view sealed the whole backlog again

**Found by** the `stress` tester, a model.

**How it showed.** In the runs of [B541](B541-starved-window.md), 52,500 messages had 39,000 to 185,000 `unknown` outcomes.

**Cause.** The limit is measured by acknowledgements, and views ended before those came. So the root went on telling senders 100 kB while it numbered 4 kB a view. The rest ended `unknown`, and clients sent it again.

**Fix.** A sender takes such an end for a loss: its window falls to half of what was numbered, and grows from there (O8). The backlog waits unsealed, until it goes out or its hold ends.
*Cost:* a burst that a cut has caught starts slowly when it is sent again within 10 s.

**Test.** `StarvedMemberTest.whatAViewCannotNumberIsNotSealedAgainAndAgain`: 7,465 `unknown` without the fix, and 2,600 to 4,150 with it.
