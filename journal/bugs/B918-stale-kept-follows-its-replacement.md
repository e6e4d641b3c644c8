# B918: a keyed message from the disk followed its live replacement

**Found by** the tester of the record, a model.

**How it showed.** A consumer that connected during a flow of keyed readings ended on a stale one, in 75 of 80 connections.

**Cause.** The replacement came live while the page was being read.

**Fix.** `Inbox` leaves out what was replaced meanwhile.

**Test.** `ConsumersTest.aKeyedMessageThatIsReplacedWhileItIsReadIsNotTold`.
