# B143: a held send outlived its `hold_ms` while the laptop was suspended

**How it showed.** A send with a `hold_ms` of 5,000 was held when the lid closed for 20 s. It went out on waking, and was `stable`.

**Cause.** The node's clock was Linux's monotonic one, which stands still in a suspend.

**Fix.** When the wall clock leaps, the node reads `/proc/uptime`, and adds any time that it has slept. To the protocol a sleep is now a pause,
and keys age in it too. It costs a reading of the wall clock beside each of the other. A frozen virtual machine whose clocks all stand still
cannot be noticed.

**Test.** `ClockTest`, with `PausedHoldTest` for the pause. No real suspend was possible: the first case holds a process's monotonic clock still.
There the send is now refused.

**Found by.** A tester.
