# B518: the second copy of the revocations is not made again

**How it showed.** A running node's folder of credentials was replaced. After an old state directory was put back too, it let the revoked device in.

**Cause.** `Spare` trusted its memory of what the file held.

**Fix.** It looks each second and at the stop, and writes the file again if that has lost any.
*Cost:* one read a second.

**Test.** `StateDirectoryTest.aSpareThatIsDeletedUnderARunningNodeIsMadeAgain`.

**Found by** the tester of the operator's tools, a model.
