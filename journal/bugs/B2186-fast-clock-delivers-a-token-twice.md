# B2186: a fast clock made a token deliver twice

**Found by** the model testers of kept messages and of the clients.

**How it showed.** An order was repeated seconds later from a restored disk whose clock was two days fast, and every device told both copies.

**Cause.** A recipient told a repeat from a new use of the token by the two messages' signed times alone.

**Fix.** Its note of the first now has the uptime until which the token has surely not run out. Before then any copy is a repeat, whatever its date.

**What no design can mend.** A recipient that has rebooted in between, with all in its reach, has only the signed times. Its own wall clock was rejected as a second witness: on a machine without a battery that stands still while it is off, and next week's order would be hidden. A loss is worse than a repeat.
Two more witnesses were considered. The second copy shows whether its disk knew the first (H13), but a disk can be lost before a true reuse too. And another member's wall clock may agree with the recipient's, but machines that were off together stand still together. With both, a reuse two days later from an emptied disk, at a site that was off meanwhile, still has the same disks, clocks and frames as the repeat.

**Beside a holder that has stayed up.** That proof needs the whole site to have been off. So if the recipient's own wall clock takes the token to last, it now holds the copy back and asks the other recipients in its view (`DoubtedRepeats`). One whose uptime shows the same decides it.
It takes both signs, so a lying member cannot hide a reuse from a node with a sound clock. The copy waits until all have answered, or a minute at most.

**Test.** `TokensTest.aRepeatFromAClockThatIsDaysFastIsToldOnce` and `RebootedRecipientTest`, whose `soIsOneFromAClockThatIsDaysFast` shows the limit and is expected to fail.
