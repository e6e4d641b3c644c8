# B2203: a follower outside the view stalls while a key is busy

**Found by** the model tester of kept messages.

**How it showed.** It was told 1 of 74 orders while their author updated a key ten times a second.

**Cause.** A member vouched only while no message had followed its last offer, which was never.

**Fix.** A member numbers its states, says which one a reply is from, and vouches for each once it awaits nothing earlier (`Vouching`). A reply that covers all feeds can vouch for itself.

**Test.** `BarrierTest.aDeviceOutsideTheViewIsToldOrdersAndKeysWhileItsAuthorGoesOn`.
