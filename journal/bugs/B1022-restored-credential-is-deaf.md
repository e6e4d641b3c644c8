# B1022: a machine that was restored from before a reissue got no kept message

**Found by** the `operator` tester, a model.

**How it showed.** Ana was issued again with her key, and then restored with her earlier credential. She was in the view, was named as missing too, and got no kept message again.

**Cause.** Two credentials of one key counted as one device only within a block ([B818](B818-restored-grant-is-deaf.md)). An upgraded or moved authority issues in a later one.

**Fix.** The name and the keys alone decide. Whoever has the key could show the later credential anyway.

**Test.** `WideningTest.andUnderTheCredentialThatItHadBeforeItWasIssuedAgain`.
