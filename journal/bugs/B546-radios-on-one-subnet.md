# B546: thin radios on one subnet were taken for one site

**Found by** a tester, a model, in the first fix of [B540](B540-slow-wifi.md).

**How it showed.** Five vehicles on 128 kbit/s each shared a subnet. 198 of 840 messages were refused, and the rest waited 27 s.

**Cause.** A peer on the node's subnet, and among its nearest, was near without any test of the path's width.

**Fix.** Every vote waits for that test (D12). *Cost:* a slow local network that carries under 4 Mbit/s is not found.

**Test.** `SlowWifiTest.soDoLoneNodesOnThinUplinks`.
