# B818: a grant from a restored authority made a device deaf

**Found by** the tester of the operator's tools, a model.

**How it showed.** `ca grant` on a stale copy of a credential gave a lower generation than the device had registered. After a restart it was in the view, was also called missing, and got no kept message.

**Cause.** A lower generation counted as the registered device only if it had no further grant.

**Fix.** It counts if it has the same keys, and no revocation can part the two. The device itself, which no longer holds the other credential, knows that registration for its own. There is no cost.

**Test.** `WideningTest.aDeviceIsPresentUnderALowerGenerationWithOtherGrants`.
