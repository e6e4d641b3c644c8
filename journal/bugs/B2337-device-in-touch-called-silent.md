# B2337: `fleet` called a device silent that was in touch

**Found by** the model tester of the operator's tools.

**How it showed.** Two vehicles shared a site's label, and one was behind a satellite. Every look ended when the other had answered.

**Cause.** A site counted as found once any of its devices was in the view.

**Fix.** A look goes on until each device that it is about has been found, or none more for `--wait` seconds.

**Cost.** One device that is switched off makes a look take the whole `--wait`, as a site that is cut off did already.

**Test.** `SurveyTest.aLookGoesOnForADeviceThatIsSlowerThanItsNeighbour`.
