# B1923: a repeat hid that its message was for nobody

**How it showed.** `pub --keep --once` exited with 1, since its node knew of no other member. The same command again said "kept before" and exited with 0, so a loop that retries took the order for sent.

**Cause.** A repeat's outcome is `unknown`, and `pub` asked no further.

**Fix.** It asks for the receipts, and fails as the first did if they name no other device, or if a peer says that the node is revoked. The socket's outcome stays `unknown`, which is true: the node does not store the first one's.

**Test.** `OnceIT.theManualsCommandsCanBeRunAgain`.

**Found by** a tester who had only the manual, a model.
