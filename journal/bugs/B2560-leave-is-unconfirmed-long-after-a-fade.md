# B2560: long after a harmless fade, a leave takes 5 s and is not confirmed

**Open.** Found by a model tester of the fixes to the disk and revocations. It came with the fix of B2401.

**How it shows.** Of five members, one has no direct way to two. Another is paused for 0.5 to 0.8 s, and the view stays. The first leaves 12 s later, and is told so after 5 s, unconfirmed, against P28. It does not follow every fade.

**Cause (read).** `Preparation.answeredSinceInstall` stays set until the next install. The leaver then asks each member directly, and cannot reach those that it hears only through the tree.

**Test.** `LineTest.evenLongAfterAFade` is expected to fail. The test before it, with no fade, passes.
