# B637: read lines counted as unread, and an unseen urgent one as read

- **Found by** the `page` tester, a model.
- **How it showed.** A reload counted every line again. An urgent line that later ones had pushed off the screen left no sign.
- **Cause.** The counts were in memory only, and being at the end cleared them all.
- **Fix.** `Unread` saves how far each group was read. An urgent line counts until it has been on the screen for a second, and a button leads up to it.
- **Test.** `ReadingIT.aReloadCountsOnlyWhatWasNotRead`, `anUrgentLineAboveTheScreenIsPointedTo`.
