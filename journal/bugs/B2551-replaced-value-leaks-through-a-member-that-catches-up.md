# B2551: a replaced value reached a newcomer through a member that was catching up

**Found by** a model tester of the fixes. It is a part of [B2400](B2400-replaced-value-reaches-later-members.md).

**How it showed.** One device put 400 secrets and another cleared them, while an earlier member was off. That member and a new device then started at one site. The newcomer's watch was told about 185 of the secrets. No fault was needed.

**Cause.** The earlier member was given replaced values whole, often long before what replaced them. Until then it took them for current, and passed them on. A member that had the secrets from before it went off did the same.

**Fix.** A reply marks each replaced value, and the taker stores one only beneath what replaced it, as it did a withheld one (X16). And a node gives a newcomer no values until it has told it that it has the records beyond it.

**Cost.** A returning member fetches about half of the replaced payloads twice. Every reply reads all the records of each key that it gives. A newcomer's first values wait, for up to 10 s, while its neighbour catches up.

**What is left.** A member that holds the value as current still gives it if it is cut off from the replacement, which no design can avoid, or has not fetched that within 10 s. A longer wait would let one thin link or silent member keep every newcomer without values, and the members of a ring would wait for each other.

**Test.** `WithheldValuesTest.norDoesOneThatIsStillCatchingUp` and `norOneThatMetTheNewcomerFirst`. `howeverSlowlyItCatchesUp` is expected to fail.
