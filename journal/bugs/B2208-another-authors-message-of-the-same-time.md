# B2208: another author's message stands for one of the same time

**Found by** a model's reading of the design, and then by the test below.

**How it showed.** A follower was told an author's second message before its first.

**Cause.** `AuthorOrder.hasArrival` looked at the first row with that time, whoever had sent it.

**Fix.** It looks at that author's.

**Test.** `AuthorOrderTest.anotherAuthorsMessageOfTheSameTimeDoesNotStandForIt`.
