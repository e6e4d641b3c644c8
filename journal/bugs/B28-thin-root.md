# B28: a large group whose root is on a thin uplink does not recover from ten restarts

*Partly superseded by [one admission limit](../one-limit.md).*

**How it showed.** 158 members in 21 sites, the root behind 131 kbit/s. Ten nodes restart within 13 s. On the simulator at 823493d the root made 26 more views in three minutes, and the members never all had the same one.

**Cause.** A member that misses a view needs the whole roster with the next. A round of such installs fills the uplink for longer than a roll call may take, and the frames of an abandoned attempt are never withdrawn. So the next call waits behind them, and more members miss that view.

**Fix.** Five things that fed the loop are mended, as traces showed them:

- A member knows the rosters of its last four views, so one that has missed a view gets a difference and not the whole list.
- A root calls for no merge, and no second retry, while its view is still reaching members. Their silence counts from the last that was heard.
- After a view that never reached everybody, the next numbers 2 KiB until it has, so that its flush is short.
- A member waits 10 s for a tail, not 4, and 16 s for an install, not 8. What fails is mostly known sooner, by a lost edge or a new call.
- [B166](B166-seek-storm.md), which sent 36 kB of needless frames in one roll call.

Before, 3 seeds of 11 had not recovered by the end. Run for 40 s longer, 15 seeds of 16 now do, and 13 keep every promise.
*Cost:* a join just after a change of view waits for that view's reports. After two faults in quick succession, the first large burst waits a round trip. A tail that a hostile parent never serves holds its child up for 10 s.

**Still open.** The scenario's own seed needs about 45 s after the last restart, and seed 14 was still rekeying after 90. There the uplink is so full that calls take seconds, and members that are called while they flush give up after one (V7). Abandoned frames are still not withdrawn: in these traces they were no longer what filled the link.

A tester found that the longer wait for a tail made a split take 10.5 s, when the tail's holder died two hops below a root that needed it. A root waits 4 s again, and is now told when the way to a tail is gone (`LostTailTest`).

Tried since, under 20 draws: to give a member that is called while it flushes its full patience, always or only on a congested link. 19 draws failed either way, as without it, and about as late. The root's uplink is simply full: with 20 far children, a roll call takes it 10 s. What is left is to keep such a site from being the root, which needs ranks that all agree on and that know the uplinks. That was not built.

**Test.** `TroubledViewsTest`, for the first three. `scenarios/known-failures/thin-root.toml` is still expected to fail.

**Found by** review.
