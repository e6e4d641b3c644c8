# B545: a starved root kept its group behind

**Found by** the test of [B541](B541-starved-window.md).

**How it showed.** One of six real nodes had 2% of a core, while two others restarted in turn. Up to 7,000 of 52,500 messages were missed, in some runs only.

**Cause.** A log of each member's place showed [two](../starved-head.md#the-root-and-the-heads-that-stayed). Nothing moved a root for its processor. And a starved head stood aside only for a *near* child, so in some runs it went on relaying for its neighbour in ten groups.

**Fix.** A root stands aside too, at its next view, and any child that is not starved will do (T13). The member that takes over gives the old root the usual grace to follow: it had called at once, and left it out.
*Cost:* a second view in each group whose root moves. A starved root stays until a view has some other cause. The six nodes still missed messages, by [B1050](B1050-starved-node-left-its-client-unread.md).

**Test.** `StarvedMemberTest.itsGroupsSoonCatchUp`, which also needed [B844](B844-restarted-root-taken-for-the-rest.md), and `aRootThatIsStarvedForLongHandsItsGroupsOn`. `soItDoesIfNoViewHasAnotherCause` is expected to fail.
