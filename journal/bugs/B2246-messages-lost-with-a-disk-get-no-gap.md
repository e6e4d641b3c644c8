# B2246: messages that were lost with their author's disk got no gap

**Found by** the model tester of the record.

**How it showed.** A node knew of 200 messages and had fetched three when their author's disk was emptied. The author's next message was told with no gap, and `log` called the rest `pending` for good.

**Cause.** A gap was raised only where a message's predecessor was skipped. The refilled author named as its predecessor the last that it had fetched back.

**Fix.** Before any message is told, `KeptGaps` looks for feeds of its author whose last messages are lacking and were surely sent earlier. The message then waits as for any predecessor, and comes after `out_of_reach`. It goes by the ages that nodes have counted, or by the message itself, since an author now names the last that it has heard of. No clocks are compared. It does the same when it hears of such a feed afterwards.
A keyed feed's gap waits until the members have given all, since its messages may have been replaced.
*Cost:* each message that is told passes over its author's feeds once.

**What is left.** A message whose holders have been rebooted has no known age. Unless it names the lost ones, the gap then comes with that author's next one.

**Test.** `KeptGapsTest.whatIsLostWithItsAuthorsDiskIsAGapBeforeItsNext`.
