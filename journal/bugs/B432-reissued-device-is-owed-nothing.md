# B432: reissued device is owed nothing (open)

**Found by** the `operator` tester, a model.

**How it shows.** A device that was issued again, and whose earlier credential is then revoked, as at a deputy's end, gets neither what it was owed nor a gap.

**Cause.** A revocation does not say whether the device was lost or issued again.

**Test.** `aDeviceThatIsIssuedAgainGetsWhatItWasOwedOrAGap`, expected to fail.
