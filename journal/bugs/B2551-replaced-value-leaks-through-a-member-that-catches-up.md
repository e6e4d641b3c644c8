# B2551: a replaced value reached a newcomer through a member that was catching up

**Found by** a model tester of the fixes. It is a part of [B2400](B2400-replaced-value-reaches-later-members.md).

**How it showed.** One device put 400 secrets and another cleared them, while an earlier member was off. That member and a new device then started at one site. The newcomer's watch was told about 185 of the secrets. No fault was needed.

**Cause.** The earlier member was given replaced values whole, often long before what replaced them. Until then it took them for current, and passed them on. A member that had the secrets from before it went off did the same.

**Fix.** A reply marks each replaced value, and the taker stores one only beneath what replaced it, as it did a withheld one (X16). And a node gives a newcomer no values until it has told it that it has the records beyond it.

**Cost.** A returning member fetches about half of the replaced payloads twice. Every reply reads all the records of each key that it gives. A newcomer's first values wait, for up to 10 s, while its neighbour catches up.

**The wait of 10 s** still let the secrets through from a member that was slower. It had been kept short since one thin link would otherwise hold every newcomer up, and since two sides would wait for each other.
`Newcomers` now awaits only *strangers*: members that have given nothing since they came into this node's views. What the others have put has come live, so a newcomer to a steady group waits for nobody. An echo says whether it has left a branch out, and a whole one from the other neighbours ends the wait too, so nobody waits for those beyond the newcomer.
That costs a newcomer which comes together with a returning member the time that this member's records take to arrive.

**Still open: a member that catches up through the newcomer.** A model tester of the fixes had a returning member and a new device join together at one site. Where the newcomer was that member's way to the rest, in 3 rounds of 8, it was told all 50 cleared secrets, although its only view listed their clearer.
The cause is that nobody waits for those beyond the newcomer. The rule should be that a node gives a newcomer no value until it has the records of every stranger in the view, from whichever direction.

Only the plain way was tried: `Newcomers.heldUntilUs` without its exception for a whole echo. The two sides then wait for each other, and the newcomer had no record after two minutes. Each is a stranger to the other, neither can tell which is behind, and a clearing is a value, so it is held back too.
A fix probably needs a first pass in which both sides give values without their payloads, for the newcomer to pass on. A node takes such a record only beneath what replaced it, so that changes X16. It was not attempted.

**What no design can mend.** A member that is cut off from the replacement gives the value. One whose neighbour's disk hangs, or gives nothing for three minutes, counts as cut off.

**Test.** `WithheldValuesTest`, from `norDoesOneThatIsStillCatchingUp` to `norOneThatMetTheNewcomerFirst`. `norOneThatCatchesUpThroughTheNewcomer` is expected to fail: all 400 secrets reach the newcomer.
