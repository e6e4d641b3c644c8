# B137: a first word on an address did not replace an outdated one

**How it showed.** After B130's fix, two members that both moved, and then reached their hub for the first time, were still apart after a minute.

**Cause.** Only a peer's changed word could displace the one that was held, even when that named an address which the machine had given up.

**Fix.** A first word does too, if the held one is outdated and it names an address that the machine has. It costs nothing.

**Test.** `BothMovedTest.thoughTheyReachItOnlyAfterTheMove`.

**Found by** a tester.
