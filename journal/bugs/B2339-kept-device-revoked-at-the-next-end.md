# B2339: a device that was kept at one deputy's end was revoked at the next

**Found by** the model tester of the operator's tools.

**How it showed.** Two deputies had the name. After `--keep` at the first one's end, a plain end of the second revoked it for ever without asking.

**Cause.** The kept credential lies within the second warrant, so that that deputy can still grant. It therefore did not count as issued since.

**Fix.** The command asks about any name that has been signed for since the appointment and cannot go on as it is.

**Test.** `CaTest.andAboutOneThatWasKeptAtAnEarlierDeputysEnd`.
