# B2325: `assign` called a credential taken that was not

**Found by** the model tester of the operator's tools.

**How it showed.** A kept device's new credential was `done`, and the deputy's end then shut the device out. A wider one for a deputy's name was refused even after the restart that the refusal asked for. And a node would not start on settings that only a carried credential granted.

**Cause.** A credential that added no grant counted as taken. One beyond the block in use was never saved. The start checked only the installed file.

**Fix.** A node starts with the latest credential that it has been given, by either way (`StartingIdentity`), and `assign` carries the pass too. The answer is `done` only while the node runs with that credential or a later one.

**Cost.** Such a credential still needs a restart, and `assign` exits with 1 until then. The instruction is about 500 bytes longer.

**Test.** `ObedienceTest.aCredentialThatOutlastsADeputyIsDoneOnlyOnceTheDeviceRunsWithIt` and `oneThatDropsAGrantIsNotCalledTaken`; `RosterTest.aNodeStartsOnSettingsThatOnlyACarriedCredentialGrants`.

**The first fix lost the pass.** A second model tester installed a granted credential over a carried one. The next start dropped the carried one as outdated, and its pass with it, so the device could use no relay. The pass now stays. `ObedienceTest` has the case.
