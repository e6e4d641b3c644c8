# B410: a later value lost after a restart

**How it showed.** A fast clock had visited, or slow clocks had been set right. In a split one node restarted, and the value that was put 10 s earlier won.

**Cause.** The group's clock was saved only with writes, lost the time for which the machine was off, and leapt to the wall clock at a start but never while running.

**Fix.** It is saved whenever it or the wall clock jumps. A restart goes on from it. After a reboot the wall clock supplies the time off, unless that is over a year, or the wall clock was behind and has caught up. A running node follows its wall clock only while nobody is missing. A machine that is off for longer than the fast clock was ahead still falls behind (B430).

**Test.** `StampsTest.aFastClockThatCameBySpoilsNoLaterOrderAcrossARestartOrAReboot` and `norDoesARestartAfterTheClocksWereSetRight`.

**Found by.** The `store`, `operator` and `core` testers, all models.
