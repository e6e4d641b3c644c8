# B1350: after a lost PUBACK, a subscriber heard "go, cancel, go"

**Found by** a tester of the mends, a model.

**How it showed.** A client published both at QoS 1. Its connection broke when the PUBACK of "go" had been written, and not yet that of "cancel". It sent both again, and only "go" was passed on.

**Cause.** Since B922 a session knows the copies of unanswered publications, but it cannot know those of answered ones.

**Fix.** Once a session has passed on what may be a copy, it passes on the later copies of QoS 1 too. A first form remembered that only for the connection, and a tester broke it with a second break. One of QoS 2 still comes once, so "go" at QoS 1 can follow "cancel" at QoS 2, as at any broker: MQTT orders only within a QoS.

**Test.** `RestartsTest.aCopyWhosePubackWasLostIsFollowedByItsSuccessor`.
