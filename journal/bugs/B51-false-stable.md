# B51: a listed member makes `stable` false

**How it showed.** In tests at 823493d, a false root listed everybody to one member and echoed its sends, which were `stable` though nobody else had them. A leaf did as much by acknowledging for a member that was cut off.

**Cause.** A member believes its neighbour's word for others, and nothing shows that a listed member has the key.

**Fix.** None landed. Evidence from end to end was built, in about 1,200 lines. Each member tagged a hash of the order under a key that only it and the sender had, and the tags were summed by XOR in the acknowledgements. Sends of an ended view were proved by a query in the next.
It stopped a false root, an inner member and a leaf from forging `stable`, for 5% more bytes and 8% more processor time. But it harmed honest networks. In 20 surveyed networks the wait's p99 rose by 21% in the median, and about doubled or worse in six.
Members that first meet must fetch each other's credentials through the root's uplink, and while members fail one after another no view lasts long enough to prove anything. `regressions/hunt-18128` failed in 6 draws of 10, against none, for a cause that was not found.
Fetching from each site's head cured most of the first wait, but made `regressions/hunt-4719` late in 22 draws of 30, against 2. Sums in the answers to a roll call, and credentials kept on disk, were not tried.
A pair key must be bound to both credentials, or a device enrolled with another's public key cancels that member's tag.

**Test.** `OpenHolesTest.aFalseRootThatListsEverybodyCannotMakeStableFalse` and `aLeafThatAcknowledgesForAnotherCannotMakeStableFalse`, both expected to fail.

**Found by** review.
