# B28: a large group whose root is on a thin uplink does not recover from ten restarts

**How it showed.** 158 members in 21 sites, the root behind 131 kbit/s. Ten nodes restart within 13 s. On the simulator at 823493d the root made 26 more views in three minutes, and the members never all had the same one.

**Cause.** A member that misses a view needs the whole roster with the next. A round of such installs fills the uplink for longer than a roll call may take, and the frames of an abandoned attempt are never withdrawn. So the next call waits behind them, and more members miss that view.

**Fix.** None yet. Drop an abandoned attempt's queued frames, or keep a site with a thin uplink from being the root. The review tried eight base rosters in place of two, and timers that double with each attempt. Neither cured it.

**Test.** `scenarios/known-failures/thin-root.toml`, expected to fail.

**Found by** review.
