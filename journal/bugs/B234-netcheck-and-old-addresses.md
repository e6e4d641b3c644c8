# B234: `netcheck` fails on a healthy network after an address has changed hands

**How it showed.** A member had moved, and another had its old address. `harrow netcheck NAME` said "no answer" of the first. A bare `netcheck` also failed for an address to which a `--peer` name no longer led.
And `node --check` took `--metrics 9740` for a host.

**Cause.** An idle link's address came before the view's, even if another node had since been met there.

**Fix.** In that case the view's is taken. `--metrics` refuses a port alone, as `--listen` does. It costs nothing.

**Still open.** A name's former address stays in the status, and is dialled, until the node restarts. To drop it was not tried: one wrong answer from DNS would then lose a peer's true address.
And if the view's address is out of date too, `netcheck NAME` says "no answer" of that address, which is true.

**Test.** `NetcheckTest.theViewAlsoSaysWhereOneIsWhoseAddressAnotherHasNow` and `SettingsTest.norForTheMetrics`. `StatusTest.whereANameOnceLedIsForgotten` is expected to fail. The tester's random case was not run again.

**Found by** a tester.
