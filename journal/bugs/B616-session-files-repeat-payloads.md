# B616: each session's file had its own copy of every payload

**Found by** a tester of the fixes, a model.

**How it showed.** 10 MB that waited for 100 absent sessions took 1.2 GiB of `--state`, and a stop took 14 to 16 s.

**Cause.** Each session was written whole.

**Fix.** What several sessions of one save hold goes into one file, `SharedPayloads`, which is deleted when no session names it. Sessions have format 3. One snapshot of all sessions would be simpler, but one busy client would then have every backlog rewritten each second.

**Test.** `AutosaveTest.aPayloadThatManySessionsHoldIsSavedOnce`.
