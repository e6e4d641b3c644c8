# B2249: expired messages among lasting ones were told as `out_of_reach`

**Found by** the model tester of kept messages.

**How it showed.** An absent device missed 50 brief messages, each followed by a lasting one. Its log said for good that some might still come.

**Cause.** A holder remembered only the last 32 ranges of a feed's expired numbers.

**Fix.** It remembers some 6,000, and works out the earlier ones of a feed without keys from what it has had and no longer holds. A reply names those that the asker lacks, and first those among the messages that it brings.
*Cost:* up to 12 kB more in the note of a feed that mixes brief and lasting messages, which each of its commits writes. To save every range would have made that 200 kB at 100,000 messages.

**Test.** `KeptGapsTest.manyThatHaveExpiredAmongLastingOnesAreNotOutOfReach`, with 50 pairs and 8,000.
