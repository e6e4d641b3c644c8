# B996: after its witness's reboot, a left-out device gets only a gap

**Found by** the model that mended B780, as a limit of that fix.

**Cause.** A rebooted node dated every join from its own start.

**Fix.** The register notes the machine's uptime with each change, and every ten minutes. The time from a join to that note counts after a reboot. Time switched off does not, so no newcomer is let in. *Cost:* a line every ten minutes.

**Test.** `LeftOutTest.aWitnessThatWasRebootedStillCountsTheTimeForWhichItHadKnownIt`.
