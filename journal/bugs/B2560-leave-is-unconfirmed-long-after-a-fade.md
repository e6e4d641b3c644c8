# B2560: long after a harmless fade, a leave took 5 s and was not confirmed

**Found by** a model tester of the fixes to the disk and revocations. It came with the fix of [B2401](B2401-leave-against-a-prepared-view.md).

**How it showed.** Of five members, one had no direct way to two. Another was paused for 0.5 to 0.8 s, and the view stayed. The first left 12 s later, and was told so after 5 s, unconfirmed, against P28.

**Cause.** A leaver that had answered an early call could not know whether it was decided. So until its next view it asked each member directly, and could not reach those that it hears only through the tree.

**Fix.** The others know, so their tags say it (V11). A member gives none while it may yet take a prepared view, and a false one to a leaver that its present view lists. Only then must the leaver ask everybody. A word from the root that the call was dropped would have let a lying root confirm a leave.

**Cost.** A leaver that a prepared view does list learns that one echo later.

**A wrong guess.** The model first broke `confirmedLeave`, since it let a member answer such a call as an ordinary one, which the code never does. It now tells V21's calls from V23's, and holds in 4,375,392 states.

**Test.** `LineTest.evenLongAfterAFade`. It had asked that each pause of 700 ms leave the view alone, which is not promised, and is not so for one member in most draws. It now asks that of four pauses in six, and `soItIsAfterTheLongestPromisedFade` asks it of all six at 500 ms. `ConfirmedLeaveTest.norIfTheLeaverHadOnlyAnsweredAnEarlyCall` fails without the members' part.
