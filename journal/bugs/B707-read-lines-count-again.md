# B707: read lines of a resumed group counted as unread

**Found by** a tester of the fixes, a model.

**How it showed.** The server was restarted while the page was closed. A group that had been joined by name counted all its lines again.

**Cause.** Its lines came after the page had caught up, and so were news.

**Fix.** The server marks the lines that it reads before the end of a group's log. Those are judged by the saved mark, as at a reload.

**Test.** `ReadingIT.aReadLineStaysReadThoughItIsToldAfterThePageHasCaughtUp`.
