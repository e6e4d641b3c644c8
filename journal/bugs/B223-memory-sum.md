# B223: the lab started a run that it should have refused for its memory

**How it showed.** With 680 nodes and `--node-mb 10000000`, the lab began to start the nodes. With 440 it refused, but named a sum that was far too small.

**Cause.** The product was taken as an `int`.

**Fix.** It is a `long`. It costs nothing.

**Test.** `SettingTest`.

**Found by** a tester.
