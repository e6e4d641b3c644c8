# B2550: a repeated put goes out as a junk message

**Found by** a model tester of the fixes. It came with the fix of [B2400](B2400-replaced-value-reaches-later-members.md), and was never released.

**How it showed.** A device put a value, another replaced it, and the first lost its disk and refilled. It then repeated the put with its stamp. Every client got the encoded record as a binary message, with no key.

**Cause.** The device had been given its own value without the payload. `Replica.repeat` sent that form live, and recipients take it for no value.

**Fix.** It signs the client's payload again, with the held record's ancestry, which gives the very record of the first put. That costs one signature.

**Test.** `WithheldValuesTest.aRepeatOfItsPutIsWholeAllTheSame`.
