# B17: a held send went out after its sender had gone

**How it showed.** `harrow pub --min-members 2 --hold 3600` was ended while its message was held, at a node with `--group`. A
member that started 8 s later got the message. At a node without `--group` it was refused.

**Cause.** Held sends were refused only when the node itself left. A client that was not the last was merely detached.

**Fix.** `Protocol.withdraw` refuses one client's held sends, when it leaves, closes or is put out. No frame changes. A client
that sends and leaves without waiting now has whatever was still held refused, as the last client always had. A client that is
killed looks like one that only closed its input, so its membership lasts until the node next writes to it, or 5 s.

**Test.** `SwitchboardTest.heldSendsEndWithTheirClientsMembershipAndOthersStay`, in four ways. In the first case the late member
now gets nothing.

**Found by.** Review.
