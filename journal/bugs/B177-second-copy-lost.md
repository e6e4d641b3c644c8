# B177: the second copy of the revocations is overwritten, or not looked for

**How it showed.** A node that was moved to the service as the documents say forgot every revocation, though `revocations` lay beside its credentials, and the revoked device read on.
And a copy that could not be read at the start, or was put there while the node ran, was replaced at the next revocation. A damaged one drew no warning.

**Cause.** One directory was chosen for both reading and writing, by whether it could be written. And the copy had none of the care that [the first](B95-backup-and-restore.md) has.

**Fix.** Both places are read. A copy that may hold what the node has not read is set aside as `revocations.unread.N`, and counts at every later start. Damage earns a warning. It costs one more read for each save.

**Test.** The cases of `StateDirectoryTest` that name the spare. `aSpareInItsFormerPlaceCounts` was later seen to fail with only the first place read. On real processes, with the credentials mounted read-only, the revoked device now read nothing. The unit was not run under systemd.

**Found by** a tester, and review.
