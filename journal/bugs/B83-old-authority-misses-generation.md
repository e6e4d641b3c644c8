# B83: a revocation from a restored authority looked like success, and left the thief in

**How it showed.** The authority was backed up. Ben was revoked and issued again, and the backup was restored. `ca revoke ca ben
--socket` then exited 0, `status` said "Revoked: ben", and the stolen device read on.

**Cause.** The statement was for generation 0, and the device held generation 1. The node knew that, and nothing showed a
generation. `status` said the same of a name whose replacement was a member.

**Fix.** `status` has a new field, `reissued`: revoked names that the node sees, on a link or in a view, with a credential that is
still valid. `revoke --socket` fails on it, and `announce` warns, since there it may be the replacement. Both name the new
`--generation N`, which mends the ledger too. A node that has never seen the device cannot know, and the document says what to do
then. No frame changes.

**Test.** `AnnounceIT.anOldCopyOfTheAuthorityIsToldWhichGenerationItMissed`. In the first case the command now exits 1, and says
what to run.

**Found by.** A tester.
