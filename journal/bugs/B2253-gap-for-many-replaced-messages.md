# B2253: a consumer got a gap for replaced messages

**Found by** a model, by reading, while it mended B2245.

**How it showed.** Over 2,048 replaced messages lay between lasting ones. Once any message of that feed had expired, a consumer that had acknowledged it was told `expired`.

**Cause.** The reader took the list of replaced numbers that is cut to fit a reply, and counted the rest as expired.

**Fix.** It takes the whole list, which had been worked out anyway.

**Test.** `ConsumerGapsTest.thousandsOfReplacedMessagesAmongLastingOnesAreNoGap`.
