# B415: a revoked device suppressed its replacement's message

**How it showed.** A member kept only the false position, and signed for the true one.

**Cause.** A key belonged to a name, and the later time won.

**Fix.** A later block of generations wins, whatever the times. A revoked device's messages no longer count for the name's share or for its next time.

**Test.** `KeyedTest.aRevokedDeviceCannotSuppressItsReplacementsMessage`.

**Found by.** The `access` tester, a model.
