# B236: a member that was away when another left missed it for ever

**How it showed.** Ana was cut off. Ben left, confirmed, and stopped his node. After the heal Ana's `pub` said that Ben was missing, and after a rolling restart everybody's did.

**Cause.** Ana's own views said only that Ben was lost. Nobody told her otherwise, and she told every newcomer ([B154](B154-newcomer-knows-no-missing.md)).

**Fix.** While anybody is missing, a member keeps the last 256 incarnations that have left or been replaced. It names them to each neighbour that a new view brings, and whoever missed one of them passes that on (T12).
*Cost:* a new frame (wire version 6), of up to 2 kB on the edges of a merge. 

A tester then showed it in 6 of 16 groups if anybody had joined during the split. A stale `Missing` crossed the news, and the news went only to the neighbours of that instant. A member now refutes what it knows to be stale, and both kinds of news are owed to every later neighbour too, until the view after the next.
Members that joined alone after the loss, as each `pub` does, are forgotten first. At first they were not counted at all, and a tester showed that one which had come from the other side was then missed there for good.
*Cost:* while anybody is missing, the list goes to every joiner. With it full, a root's leave and return among seven took 53 to 86 kB, not 28.

**Still open.** A member that lies can make others forget who is missing, and its revocation does not bring them back. Only the leaver's own signature could prove a leave, and that was not built. One that has seen more than 256 of its earlier fellows end during a split tells only the latest.

**Test.** `NewcomerTest.aSideThatWasAwayIsToldWhoHasLeft` and `butStillMissesOneThatCameBackAndWasLost`; `WhoIsMissingTest`, whose case of a lie is expected to fail.

**Found by** the promise check.
