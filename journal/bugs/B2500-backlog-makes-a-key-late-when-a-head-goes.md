# B2500: a backlog makes a key late when an overloaded site's head is revoked or stopped

**This bug is open.** The model tester of the core found it.

**How it showed.** Two sites shared eight groups over 5 Mbit/s, and offered several times that. The best-ranked node of the site without the root was revoked. That site had a key without it after 8.3 to 12.3 s in four runs of four, where 5 s are promised.
A polite stop of that node took 8.9 to 12.5 s. A crash took under 2 s, and so did the revocation of the site's last node.

**Cause,** as read from the code. Only the link to the far head holds the numbering back (`Spreader.appetite`), and the rest waits at the sequencer. When that head goes, nothing shows congestion, so each group numbers more, although all share one link.
The head's orphans must flush all of that before they install. They were seen to deliver about 4 MB first.

**Test.** `BacklogBeforeKeyTest.aSiteHasAKeyInTimeWhenItsHeadIsRevoked` is expected to fail. The key takes 7.6 s there, but under half a second without the load, or if the site's last node is revoked instead. The polite stop has no test of its own.
