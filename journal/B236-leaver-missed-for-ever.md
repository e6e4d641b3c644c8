# B236: a member that was away when another left missed it for ever

**How it showed.** Ana was cut off. Ben left, confirmed, and stopped his node. After the heal Ana's `pub` said that Ben was missing, and after a rolling restart everybody's did.

**Cause.** Ana's own views said only that Ben was lost. Nobody told her otherwise, and she told every newcomer ([B154](B154-newcomer-knows-no-missing.md)).

**Fix.** While anybody is missing, a member keeps the last 256 incarnations that have left or been replaced. It names them to each neighbour that a new view brings, and whoever missed one of them passes that on (T12).
*Cost:* a new frame (wire version 6), of up to 2 kB on the edges of a merge. A hostile member can make others forget who is missing. One that has seen more than 256 end during a split tells only the latest.

**Test.** `NewcomerTest.aSideThatWasAwayIsToldWhoHasLeft` and `butStillMissesOneThatCameBackAndWasLost`.

**Found by** the promise check.
