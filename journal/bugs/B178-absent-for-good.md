# B178: a peer that once said it was absent is never greeted again

**How it showed.** On simulated time. A member greeted a far peer that had not joined yet. That peer joined while cut off, with others of its site. When the way between the two opened, and no other, the sides did not merge in 10 s.

**Cause.** The member relied on the peer to greet it. But over an uplink only one that has seen the other side's claim greets (T10), and claims travel one way along the backbone.

**Fix.** A claim from an unknown root makes a member forget who was absent, once in 10 s at most. *Cost:* while such claims come, peers that are not in the group are greeted that often.

**Test.** `StrangersTest.soDoTheyThroughAPeerThatOnceWasNotInTheGroup`. It was not run on real processes.

**Found by** review.
