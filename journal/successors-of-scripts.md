# Eight scripts that can no longer be set up

Each of these testers' scripts gave a name a second key, which [an authority now refuses](one-key-for-a-name.md). Users can still meet the same harms by an earlier version's files, a restored authority, or the same key issued again.
A model that had written none of the older tests read them against each script. Most showed one layer only, so `ReissuedNameTest` now plays the scripts on whole simulated nodes, and judges what clients are told. `EarlierAuthority` signs what an earlier version did.

| the harm | its successor | what differs |
| --- | --- | --- |
| An earlier credential stands in for the device (B476) | `ReissueTest.anEarlierKeyThatIsPutBackIsRefusedAndSaysSo` in `security`, and `OutlastingTest.anEarlierCredentialDoesNotStandInForTheDevice` | The script took either a refusal or the name as missing. The tests ask one each. Under the same key it is the device. |
| A replacement reads what was kept before it | `ReissuedNameTest.aReplacementReadsNothing…` (new) | A held send stands for the full link, and two messages for 1,500. `HeldKeptMessageTest` had only the engine's half. |
| A restored authority revokes nothing (B509) | `ReissuedNameTest.aRestoredAuthorityShutsOut…` (new), and `CaTest.anOldCopyRevokesWhatItNeverSaw` | A warning no longer passes. It has the same key and a new one. |
| A revoked device suppresses its replacement's message (B415) | `ReissuedNameTest.aRevokedDeviceSuppresses…` (new) | It also asks for the receipt. `KeyedTest` had no split, and a member that already knew of the revocation. |
| A restored authority issues a deaf device (B510) | `ReissuedNameTest.aDeviceThatARestoredAuthority…` and the next (new) | With the same key it must get both messages. With a second it must be refused, told so and missed. The older tests gave the store a made-up register. |
| A deputy's end advises revoking the kept device (B511) | `AnnounceIT.norForOneThatWasIssuedAgainToOutlastIt` (new) | Only the key is the same. The case before it has `--keep`. |
| A deputy's end drops kept messages (B432) | `ReissuedNameTest.aDeviceThatOutlastsItsDeputy…` (new) | It has all three kinds of end, and asks for the receipts. `ReissueTest` in `node` had only an earlier version's. |
| A deputy's end overwrites a wider revocation (B508) | `CaTest.endingADeputyNarrowsNoRevocation` and the two after it (new), and `ReissuedNameTest.aDeputysEndLets…` (new) | The files and the nodes are judged apart, each in both orders. The older test had not issued the device again. |

None of the harms showed. The second, fourth and seventh successors, and the file of an earlier version in the eighth, were seen to fail with their fix taken out. The fourth found a late heal, [B2880](bugs/B2880-revoked-namesake-delays-a-heal.md).

A first form of the fourth gave both devices the same random numbers, and so their messages the same id. The replacement's node then refused `receipts` for its own message. Honest devices never share an id, and whether a stolen one can use this was not tried.
