# B2209: a key that is replaced faster than a round trip is never told

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** A follower that had missed one position was told none for as long as the author kept sending them.

**Cause.** Each position replaced the one that waited, and needed a new listing, which came after its own replacement.

**Fix.** A message takes over the wait of those that came just before it (`Chain`).

**Test.** `BarrierTest.aKeyThatIsReplacedFasterThanItsAuthorAnswersIsTold`.
