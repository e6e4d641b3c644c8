# B781: a device that outlasts its deputy is never missed

**Found by** a tester of the operator's tools, a model.

**How it showed.** Ben belonged, and had no client. He was issued again and restarted, and his deputy was ended. The others then called their lists complete without him, and kept no message for him.

**Cause.** He signed under his new credential only when a client joined. The revocation took his old registration away.

**Fix.** A node that starts under a later credential signs its joins again, and sends them to its peers as it would a leave (G8).

**Test.** `OutlastingTest.aDeviceWithoutAClientStillBelongsOnceItsEarlierCredentialIsRevoked`.

**Two more ways,** from a later tester. A device that was off at its deputy's end had signed nothing new, and stopped belonging. The register now keeps a registration whose credential was only superseded.
And a device that was signed again with its own key lost the time of its join (G15), so it was not added to a kept message. Both have tests in `SeniorityTest`.
