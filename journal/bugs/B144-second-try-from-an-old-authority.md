# B144: the second `ca revoke` from a restored authority exited 0

**How it showed.** The first run found no node. The second reached one, exited 0, and the stolen replacement read on.

**Cause.** The first run put the revocation in the ledger, which erased the difference that [B110](B110-old-authority-unseen-device.md)'s fix goes by.

**Fix.** A new revocation leaves an empty file, `.unannounced.NAME`, in the authority's directory until `revoke --socket` meets a node to which
it is news. While that is there, a node that knew already makes the command fail, and say what to run. The cost is a false alarm if the
statement went by `announce` first, and `revoke --socket` is run for it afterwards.
[B179](B179-backup-without-the-marks.md) has since done away with that file.

**Test.** `AnnounceIT.andSoItDoesAtASecondTry`.
In the first case the second run now exits 1, and says what to run.

**Found by.** A tester.
