# B154: a member that joins during a split is not told who is missing

**How it showed.** Cho was cut off, and Ana's node restarted. In one view, Ben's `pub` said "reached 2 of 3 members; missing cho", and Ana's
said "reached all 2 members".

**Cause.** Each member works out who is missing from the views that it has had itself (`overlay.Scout`).

**Fix.** Its neighbours tell it, ahead of their first reports in its first view, and it passes the news on (T12). So it knows before its first outcome, at which `pub` and `chat` now ask again.
It also seeks the missing, which mends a part of [B61](B61-heal-through-one-pair.md).
*Cost:* a new frame (wire version 5), of about 45 bytes for each missing member, on each edge of a newcomer. A device that is gone for good is no longer forgotten as the others restart one by one: revoke it.

A tester found two faults in that. A newcomer that lost its first install was taken to have been told: it now counts as new until a view with it has settled. And a stolen member could plant names for good, each of which had the whole list sent again: now only what is new is passed on, and a revocation clears all hearsay.

A node that was cut off while a member left passed that member on as missing: see [B236](B236-leaver-missed-for-ever.md).

Two more: the news could be lost with the link just after the view had settled, and after a revocation nobody repeated it if the teller had gone. A reset now makes the peer new again, and whoever has forgotten asks its neighbours. 

A tester then found three ways in which one member still said "reached all". One that returned from a split was told nothing, though a member had come and gone meanwhile, or though a revocation had made it forget while it was away. And news that a revocation crossed was dropped for good.
One that returns is now told of the missing who joined while it was away, and of those that its neighbour has only heard of. One that has forgotten asks at each merge. Nobody takes a member for missing whom it has seen leave.
*Cost:* those few names on the edges of a merge, and the whole list for a member that has forgotten.

Once every witness had restarted, any revocation made all forget the missing. The news now names those through whom it came, and only the revocation of one of them makes a member forget. It must then: it cannot tell what that device made up.
*Cost:* about 10 bytes for each teller in `Missing` (wire version 6).

Two more were found. A missing member whose node had said that it is not in the group was listed in `status`, but not told to newcomers: now it is. And a newcomer that lost the news, and came back by another neighbour, was never told: now it asks, if it misses anybody with whom it never had a settled view.

**Test.** `NewcomerTest`, `NarratorTest` and `field.StatusTest.aMemberThatJoinsDuringASplitIsToldWhoIsMissing`.

**Found by.** A tester.
