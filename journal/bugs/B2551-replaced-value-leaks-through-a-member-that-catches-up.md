# B2551: a replaced value reaches a newcomer through a member that is catching up

**Open.** Found by a model tester of the fixes. It is a part of [B2400](B2400-replaced-value-reaches-later-members.md).

**How it shows.** One device puts 400 secrets and another clears them, while an earlier member is off. That member and a new device then start at one site. The newcomer's watch was told about 185 of the secrets. No fault is needed.

**Cause (read).** The earlier member is given replaced values whole, often long before what replaced them. Until then `Disclosure` takes them for current, and the exchange passes them on. A giver could send what replaced a value first.

**Test.** `WithheldValuesTest.norDoesOneThatIsStillCatchingUp` is expected to fail. The test before it, in which the member catches up first, passes.
