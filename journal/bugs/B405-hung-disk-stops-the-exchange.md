# B405: one hung disk stopped the others' exchange

**How it showed.** With the root's disk hung, a sound member got nothing from a sound holder in its view until the message had expired.

**Cause.** A failing node names its detours in its offers, and those come from the thread that hangs.

**Fix.** The driving thread says so instead, every 10 s, and names its neighbours. Each turns to the first of them that is sound. The echo carries who hangs, so that gaps, wills and the author's order do not wait for that member. `caught_up` does, since it may hold the latest value.

**Test.** `StoreFleetTest.soundMembersExchangeAroundARootWhoseDiskHangs`.

**Found by.** The `store` tester, a model.
