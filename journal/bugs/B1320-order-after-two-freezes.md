# B1320: an author's order breaks in a merge after a freeze

**Found by** the store's hunt, in seed 1332, and then on real processes.

**How it showed.** An author on a thin link sent a burst in mixed priorities and froze. A follower was told the urgent ones without the others. After the merge it was told those as 1, 5, 9, 3, 7.

**Cause.** A message that had been given up went as soon as its immediate predecessor had been told. That one was mostly an urgent message, which had itself overtaken earlier ones. The hunt's judge compared each message only with the newest, which the split excused.

**Fix.** `Overtaken` holds every stretch that may still come, and nothing passes one while it is within reach. Only the author's listing ends the wait for a stretch, since no offer includes what has yet to go out live. Overflow joins stretches, where it forgot them.

**Test.** `AuthorOrderTest.whatWasGivenUpInManyPlacesComesInOrder`, and `JudgeTest.evenAmongThoseThatItHadGivenUp`.
