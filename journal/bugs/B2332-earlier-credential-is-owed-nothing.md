# B2332: a device on its earlier credential was owed nothing

**Found by** the model tester of the operator's tools.

**How it showed.** A device's credentials were put back from a backup, and its state stayed. It could neither join nor leave in the register: after a leave nobody missed it, and a kept order never came.

**Cause.** Its register named its later credential, but the node saved only other devices' credentials. So it could not sign under the later one, and nothing earlier counts.

**Fix.** It saves its own too.

**Test.** `WideningTest.alsoIfOnlyItsCredentialWasPutBack`. A state directory that was last used by ae18ae94 lacks the credential until it has run with it once.
