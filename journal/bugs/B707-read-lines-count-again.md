# B707: read lines of a resumed group count as unread (open)

**How it showed.** The server was restarted while the page was closed. A group that had been joined by name counted all its lines again.

**Cause.** The server goes back into it only when a phone asks, so its lines come after the page has caught up, and are news.

**Why it is open.** Going by their dates would hide old lines that arrive late from the other side of a split. The feed would have to mark where each group's log ends.

**Test.** `ReadingIT.aReadLineStaysReadThoughItIsToldAfterThePageHasCaughtUp`, which is expected to fail.

**Found by** a tester of the fixes, a model.
