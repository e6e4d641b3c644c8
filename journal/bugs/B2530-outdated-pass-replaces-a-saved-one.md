# B2530: an outdated pass replaced the saved one, and shut a kept device out

**Found by** a model tester of the fleet's fixes.

**How it showed.** A device was kept at its deputy's end by `assign --credential`. A wider credential was later carried from a directory that still had the first `pass`. `assign` said done, and the next start fell back to the void credential.

**Cause.** The fix of [B2325](B2325-credential-called-taken.md) accepted the credential because the running pass went with it, but saved the pass that was sent. A start then found none that fitted.

**Fix.** The device saves a pass only if it opens with the credential that it came with. It costs one more check of a signature.

**Test.** `ObedienceTest.norDoesAnOutdatedPassThatComesWithAWiderCredentialReplaceIt`.
