# B229: a will that ended `unknown` waited for the next view

**How it showed.** A gauge died 0.3 s after the group's root. Nobody heard its will for 20 calm seconds. It came back at another bridge and said `online`, and at the next view all heard `offline`.

**Cause.** A will that could not go out was sent again only at a view, and `unknown` comes just after one. A refusal needs no view at all.

**Fix.** While the bridge is in the will's group it tries again once a second, and a stop waits for that. It does not if the client has published at this bridge since. It costs nothing.

**Test.** `WireTest.oneThatIsNotConfirmedGoesAgainWithoutWaitingForAView`, and the one after it. In the first case subscribers now get `offline` and then `online`.

**Found by.** A tester.
