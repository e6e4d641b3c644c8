# B27: a few large messages on a thin uplink stop a group for minutes

**How it showed.** Four sites of three on 128 kbit/s, with one message of 60 kB in ten seconds and three cuts. On real processes at 823493d messages waited two minutes or more in three runs of three, and one run fell into a loop of 15 needless views.

**Cause.** `Flush.hasStalled` counts only whole messages as progress, and gives up after 4 s. One such message takes 3.75 s alone. So a member gives up a flush whose bytes are still arriving, and the root calls again.

**Fix.** None yet. Count the chunks that arrive as progress. The review tried a patience of 60 s: it ended the loop, but splits still took 13.6 s and waits over a minute, so it was not kept.
Two more trials did not help: waiting for a courier as long as its errand should take, and never repeating an errand. Under six seeds each, waits stayed over a minute, and the loop came under some.
A trace without any fault shows why the group falls behind at all. The sequencer lets out one such message at a time, and each takes over 10 s through a courier, which passes nothing on until it has the whole.

**Test.** `scenarios/known-failures/large-messages.toml`, expected to fail.

**Found by** review.
