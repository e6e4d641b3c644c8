# B487: `pub --file --min-members 2` succeeded when nobody else had the file

**Found by** the `clients` tester, a model.

**How it showed.** It said "reached 2 members" and exited with 0. The node was then stopped, and the other had none of 60 MB.

**Cause.** It reported the outcome of the caption.

**Fix.** It says that the file follows. With `--min-members` it waits for so many receipts, and fails if the file stands still for `--hold`.

**Test.** `StaleNewsIT.aFileIsNotHeldByThoseWhoHaveOnlyItsCaption`.
