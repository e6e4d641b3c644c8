# B2322: a roster without a column moved every device

**Found by** the model tester of the operator's tools.

**How it showed.** A roster without `site` put all devices in `fleet._`, and one without `coordinators` was refused. A coordinator's directory that was written again forgot where devices had been, and with that their stranded instructions. Without `issued`, the devices of a large site changed groups.

**Cause.** `FleetPlan` read an absent column as an empty one, and knew former sites only from the list in `--out`.

**Fix.** `EarlierRuns` says where each device was put: by its settings, a coordinator's list, or the credentials that the authority has signed. A row whose place none of them gives is refused. `install` also keeps the former sites of the list that it replaces.

**Test.** `RosterTest.aColumnThatIsAbsentChangesNothing`, `norDoesItIfTheAuthorityHasLostWhatItIssued` and `whereADeviceWasIsKnownAlthoughTheCoordinatorsDirectoryHasGone`.
