# B48: a false root keeps a dead member's key in use

**How it showed.** A granted device greets the root as a better tree would. A member at another site then sealed under the old key 600 s after a member had crashed (in a test, at 823493d).

**Cause.** Only the members on the way from a verdict to the root held their sends. The rest waited for a call, and none came, since the true root hung from the false one for good.

**Fix.** A member hangs from a device that its view does not list only on a lease (V19). If members are unaccounted for after 10 s, it ends its view, which now spreads down the tree, and lets go. It shuns that device for a while, so its own side can call the roll.
*Cost:* an honest merge that takes over 20 s is broken off and begun again, after 4 s at first. Members end their view when their parent does, and not only at the call.
For up to 10 s the others still seal. A root that the view lists is a member, and is [B51](B51-false-stable.md)'s subject.

**Test.** `OpenHolesTest.aFalseRootDoesNotKeepADeadMembersKeyInUse`.

**Found by** review.
