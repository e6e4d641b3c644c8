# B995: a gap comes before the lacking message has expired (open)

**Found by** the store's hunt, in seed 2913.

**How it showed.** A device had an author's third message, and lacked the second, whose holders were out of reach. The third had the shorter life. When it expired, the device got an `expired` gap.

**Cause.** A message does not say how long those before it last, so a node takes all up to the last that expired for gone.

**Why it is open.** The gap could wait for a holder's word. But if the holders are lost, a follower would then never hear of a message that its node knows it lacks. The message still comes if a holder is back in time.

**Test.** `ExpiryTest.aLackingMessageIsNoGapWhenALaterOneWithAShorterLifeExpires`, which is expected to fail.
