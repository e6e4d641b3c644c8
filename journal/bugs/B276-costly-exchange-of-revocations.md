# B276: sides exchange many times the revocations in which they differ (open)

**Found by** the tests, under several draws.

**How it shows.** In about one draw of twenty, a heal costs up to 90 statements more than [its bound](../revocation-digests.md). The cause is not recorded, and there is no fix.

**Test.** `RevocationCostTest.sidesThatDifferExchangeAboutTheDifference`, listed in `security`'s `open-bugs.txt`.
