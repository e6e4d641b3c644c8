# B449: a message that was damaged and fetched again was told twice

- **Found by** the `library` tester, a model.
- **How it showed.** One flipped bit made `sub --resume` print an old order again.
- **Cause.** The new copy got a new arrival, which lay after every cursor.
- **Fix.** `Holes` remembers the old arrival. To give the copy that one again would lose it for a follower that had passed the hole meanwhile. So a cursor names the range of holes that it has skipped, and only such a cursor is told. It costs two more numbers in those cursors. A later hole within that range still repeats its message.
- **Test.** `CursorsTest.aMendedMessageIsToldOnlyToThoseWhoHadToSkipIt`.
