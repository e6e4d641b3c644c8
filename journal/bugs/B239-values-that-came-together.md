# B239: one of two clients' simultaneous values was heard dozens of times

**How it showed.** Two clients of one bridge each wrote 100 retained values on one topic at once, at QoS 0. Now and then, at a cold bridge on a busy machine, a subscriber got one of them up to 89 times.

**Cause.** From reading the code; it was not traced on real processes. What is read within 250 ms is stamped then, and what has lain longer is dated back (B185). So one client's values could leave, and the other's then be stamped before them. Each of those looked like a resend, and was followed by its successor.

**Fix.** A value is not dated back before one of its bridge that has left on its topic, unless that is over a second later. It costs up to a second of such a value's date, and the last stamps of 4,096 topics. A value that lies unread for longer is [B198](B198-qos-0-value-repeated.md).

**Test.** `ArrivalsTest.valuesThatCameTogetherLeaveInTheOrderOfTheirStamps`. The first case is a rare race, so that it has passed since shows little.

**Found by.** The promise check.
