# B179: `ca revoke` from a backup of key and ledger exited 0, and voided nothing

**How it showed.** A name was revoked, the authority backed up as the documents say, and the name issued again. `ca revoke --socket` from the backup exited 0, and the stolen replacement read on.

**Cause.** [B144](B144-second-try-from-an-old-authority.md) kept its doubt in a hidden file, whose absence meant that all was well. Nothing in an old copy can show that it is old.

**Fix.** The file is gone. The command fails whenever it has voided nothing new at the node, and says what to run. *Cost:* a harmless repeat of `revoke --socket` exits 1 too. `announce` does not.

**Test.** `AnnounceIT.andIfTheCopyWasMadeBetweenARevocationAndAReissue`. In the first case the command now exits 1, with that advice.

**Found by** a tester.
