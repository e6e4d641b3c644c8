# B577: without a boot id, a disk error expired messages early

**Found by** the `review` tester, a model.

**How it showed.** After one failed write, a message that was kept for 60 s was gone by 28 s.

**Cause.** Each opening of the file was taken for a new boot, and added the run's time again.

**Fix.** The file's clock is read only when a run first meets that file.

**Test.** `RestoreTest.reopeningWithoutABootIdAgesNothing`.
