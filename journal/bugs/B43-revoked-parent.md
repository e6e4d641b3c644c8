# B43: revoking a group's root stopped the group for 8 s or more

**How it showed.** In a group that was talking, the others had a key without a revoked root after 7.9 to 48 s. The promise is 5 s.

**Cause.** A node hung up on the device but did not give its link up. The orphan's search saw a better member that had just answered, and attached to it again.
With no session, the verdict then took many slow dials.

**Fix.** The verdict comes with the revocation (`Link.expel`), and what a revoked peer has offered is withdrawn. It costs nothing.

**Test.** `RevokedParentTest`, with two to nine members. On real processes three nodes had their key in under 0.1 s, and a pair had its nine groups' keys in time.

**Found by** review, and the promise check.
