# B2342: a false root can list members that are not there (open)

**Found by** a model, from SECURITY.md's own account. It had no row among the defects, and no test.

**How it shows.** A granted device that controls the network makes itself a member's parent, and gives it a view that lists everybody, under a key that they do not have.

**Cause.** A list is the parent's word. To check it before the view is announced would cost each member a signature or a receipt from every other. No fix was tried.

**Test.** `OpenHolesTest.aFalseRootCannotListMembersThatAreNotThere` is expected to fail.
