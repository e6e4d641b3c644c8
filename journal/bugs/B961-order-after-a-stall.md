# B961: an author's order broke as its disk came back

**How it showed.** A follower got "cancel" before "go", just after their author's disk had stalled.

**Cause.** A hung author counts as absent, and its live message overtook the word that it had recovered.

**Fix.** Such a message waits for its author's answer for as long as a word of a hang lasts, 30 s. A word that stands then is newer than the message.

**Test.** `AuthorOrderTest.aLiveMessageShowsThatItsAuthorsDiskNoLongerHangs`.

**Found by.** A tester of the record, a model.
