# B616: each session's file has its own copy of every payload (open)

**Found by** a tester of the fixes, a model.

**How it shows.** 10 MB that waited for 100 absent sessions took 1.2 GiB of `--state`, and a stop took 14 to 16 s.

**Cause.** Since the fix of [B610](B610-restart-discards-sessions.md), such sessions are no longer discarded, which was worse. Their files do not share payloads, and each is written whole. No fix has been tried.

**Test.** `AutosaveTest.aPayloadThatManySessionsHoldIsSavedOnce`, expected to fail.
