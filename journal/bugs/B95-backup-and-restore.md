# B95: restoring from a backup lost revocations, or could not revoke

**How it showed.** A `memory` that was restored with the wrong owner was at once replaced by one without its revocations. One
changed character dropped a revocation with no warning. From the two files that the document says to back up, every `ca` command
failed. And since [B16](B16-ca-destroys-files.md), an `init` that met a full disk left a directory that no command took.

**Cause.** A file that could not be read was treated as absent. The engine ignores a statement that does not check. The public
half was always read from its file. `init` now writes the key first.

**Fix.** An unreadable `memory` is renamed, and merged at each later start. Revocations that were not taken are counted in a
warning. The public half is derived if its file is absent, though then a damaged key shows only when nodes refuse what it signed.
An `init` that fails removes its key; one that is killed in those milliseconds still leaves a directory to be deleted by hand.

**Test.** `StateDirectoryTest.aMemoryThatCannotBeReadIsKeptUntilItCanBe`,
`LifecycleIT.aRevocationThatWasDamagedOnTheDiskIsWarnedOf`, `CaTest.theKeyAndTheLedgerAreAWholeBackup` and
`anInitThatFailsCanBeRunAgain`. The tester's script now finds nothing wrong.

**Found by.** A tester.
