# B2465: an urgent kept order waited behind bulk puts at the store

**Found by** the model tester of the core.

**How it showed.** Behind 20,000 bulk puts of another group it took over 5 s, and with a hold of 1 s it was refused.

**Cause.** `StoreQueue` handed every ready write to the store at once, and the store works in the order given.

**Fix.** The groups share a window of 1,024 writes for each priority, and the rest wait in their lanes. A queue by priority in the store was the other option, but its jobs rely on their order. The window does not apply to a client that asks for no hold, that leaves, or whose writes to keys and claims are of several priorities, since those must take effect in their order. *Cost:* a burst now spends its hold in the lanes, where it is refused if that ends.

**Test.** `StoreQueueTest.anUrgentOrderOvertakesABurstOfBulk`, and the two after it.
