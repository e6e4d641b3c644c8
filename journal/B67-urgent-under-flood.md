# B67: urgent sends are refused under a flood of normal ones

**How it showed.** Three nodes flooded uplinks of 2 Mbit/s. On real processes at 823493d about 150 of 240 urgent sends were refused, and the slowest took 15 s. Equal senders also got very unequal shares.

**Cause.** Inferred: a node seals many seconds' worth of normal messages before its window closes, and an urgent one cannot pass those (O8, O14).

**Fix.** None yet. Bound what a node may have sealed and not yet numbered at `normal`, as is done for `bulk`.

**Test.** `scenarios/known-failures/urgent-under-flood.toml`, expected to fail. Urgent sends wait over 10 s there. No test shows the unequal shares.

**Found by** the promise check.
