# B698: a second Send was ignored while a photo was prepared

**How it showed.** The second line stayed in the box without a word.

**Cause.** B632's wait remembered the whole box, and the first Send then took its part away.

**Fix.** Each Send takes only what the earlier ones left. If the line was edited meanwhile, the page says that it was not sent.

**Test.** `TypingIT.aSecondLineThatIsSentWhileThePhotoIsPreparedFollowsIt`.

**Found by** a tester of the fixes, a model.
