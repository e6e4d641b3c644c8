# B123: a kept will never went out in a group that the bridge had not used

**How it showed.** At a bridge without `--group`, a retained will fell due while the node was away. Nobody heard it when the node was back.

**Cause.** The bridge joined again only the groups that it had been in.

**Fix.** A kept will counts as a use of its group. It costs nothing.

**Test.** `WireTest.theBridgeJoinsTheGroupOfAKeptWillThoughItHasNeverBeenInIt`. In the first case the dashboard now hears `offline`.

**Found by.** A tester, who was trying to break B81's fix.
