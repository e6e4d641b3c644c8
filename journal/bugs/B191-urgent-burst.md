# B191: a burst of urgent sends stops its group for minutes

**How it showed.** A node on 128 kbit/s sent 150 `urgent` messages of 4 kB. After 105 s, 136 had no outcome, and another group on the link had waited 38 s. As `normal` the burst went through.

**Cause.** Urgent messages were queued on a link up to 512 KiB, and any messages up to its window of 128 KiB while slow start held them. The node's acknowledgements, for all groups, waited behind them. So the sequencer stopped, and the sender repeated it all.

**Fix.** Notes go ahead of the messages that are queued (L5). A link queues only what slow start will soon let out, and urgent messages exceed its room by 10 KiB at most (O14).
In the tester's script all 150 are now `stable`, and other sends wait 1.8 s at most. *Cost:* none was measured.

**Test.** `SharedLinkTest.aBurstOfUrgentMessagesIsCarriedAndHoldsNoAcknowledgementUp`.

**Found by** a tester.
