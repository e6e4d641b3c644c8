# B502: an only peer hides its revocation on one local network

**How it showed.** Two knowing neighbours missed a new node's first half second. After 40 s it still talked with its revoked `--peer` alone.

**Cause.** A node stopped knocking once its given peers had answered, and only a backbone's root knocked at all.

**Fix.** Every node knocks now and then, and one with a single peer often (D9).
*Cost:* 45 bytes in 30 s from such a node, and in five minutes from any other. Several nodes that have met only the device and each other may take those five minutes to hear.

**Test.** `AskBeforeTrustTest.anOnlyPeerCannotHideTheRestOfTheLocalNetwork`.

**Found by** the `access` tester, a model.
