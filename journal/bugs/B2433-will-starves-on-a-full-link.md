# B2433: a will never goes out while the link is full

**Found by** the model testers of the core and of the clients and connectors.

**Cause.** A will had a hold of 5 s, so that the node would look again for a later claim. A longer line refused it at once, at every try.

**Fix.** It is held without a limit. Each second the node looks in memory (`ReadyWills`) whether it has become void, and then retracts it. A will without a key now ages from its first sending.

**Test.** `WillRetryTest.oneThatIsHeldKeepsItsPlaceUntilItsClientIsBack`.
