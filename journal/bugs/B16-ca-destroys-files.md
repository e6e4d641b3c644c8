# B16: `ca init` emptied a ledger, and two commands at once overwrote keys

**How it showed.** With `authority.key` on a stick, `ca revoke` advised `ca init`, which emptied the ledger. Of 20 pairs of `ca
issue` for one name, both exited 0 in 10, and a key was lost; so too with `ca init`. No directory was synced.

**Cause.** Only the key file marked a directory as an authority's. A key was checked for, and later renamed into place. A rename
is not durable until its directory is synced.

**Fix.** A ledger marks an authority too: `init` and the others say to put the key back, and `issue`, `sign` and `request` will
not write a device there. A key is linked into place, so that the second of two fails; where there are no links, as on FAT, its
name is claimed first (not tried on such a disk). `init` writes the key first, and `issue` holds its lock throughout. Each
directory that changes is synced, which costs one more sync for each file.

**Test.** `CaTest.anAuthorityWhoseKeyIsKeptElsewhereIsLeftAlone`, `ofTwoCommandsThatBothFoundNoKeyTheSecondFails` and
`everyDirectoryThatChangesIsSynced`. In the first cases the ledger now survives, no pair of 20 both exit 0, and strace shows the
sync.

**Found by.** Review.
