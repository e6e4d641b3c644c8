# B1262: a revocation did not cross a relay that was revoked with it

**Found by** a tester of the operator's tools, a model.

**How it showed.** One `ca announce` of a stolen device and the relay exited with 0. A site behind another NAT knew of neither, and the stolen device read its next message.

**Cause.** The node hung up on the relay before the other revocation had crossed it, and the command's exit status ignored the receipts.

**Fix.** A revoked relay is given the news, and carries datagrams for 5 s more. The command fails without receipts. [The design](../silence-and-one-word.md#a-revoked-relay).

**Test.** `RevokedRelayTest`, and `RevocationIT.theCommandFailsWithoutItsPeersReceipts`.
