# B2280: a reload leaves a joining client without an answer

**Found by** the model tester of the core.

**Symptom.** A client left a group and joined it again while a reload added that group. Its join had no answer, and it missed later messages.

**Cause.** `Seat.stand` took a vacant seat without admitting the clients that were waiting for it, and `tend` admits them only while it is vacant.

**Fix.** `Seat.take` itself admits all who wait, whoever calls it. It costs nothing.

**Test.** `SwitchboardTest.soDoesOneThatIsStillWaitingWhenTheNodeIsToldToStay`.
