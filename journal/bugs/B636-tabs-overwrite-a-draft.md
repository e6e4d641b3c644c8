# B636: two tabs overwrote each other's draft

- **Found by** the `page` tester, a model.
- **How it showed.** After a line was sent from one tab, a reload of another found its box empty.
- **Cause.** All tabs saved a group's draft under one name.
- **Fix.** Each tab has its own. A tab without one takes up another's, so a closed tab's draft is found again, as are those of earlier versions.
- **Test.** `TypingIT.eachTabKeepsItsDraftAndAClosedTabsIsFoundAgain`, `whatAnEarlierVersionSavedOnThePhoneIsStillThere`.
