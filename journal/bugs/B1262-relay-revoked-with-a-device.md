# B1262: a revocation did not cross a relay that was revoked with it

**Found by** a tester of the operator's tools, a model.

**How it showed.** One `ca announce` of a stolen device and the relay exited with 0. A site behind another NAT knew of neither, and the stolen device read its next message.

**Cause.** The node hung up on the relay before the other revocation had crossed it.

**Open.** A trial in which the command announced the relays' revocations last passed the first case. It came too late for the whole suite, and is not in the code. There is no test.
