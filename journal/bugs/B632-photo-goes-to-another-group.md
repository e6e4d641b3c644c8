# B632: a photo went to another group

- **Found by** the `page` tester, a model.
- **How it showed.** A change of group while a photo was being shrunk put it in the other group's draft. *Send* in that moment sent the caption alone.
- **Cause.** The composer had one set of fields for whichever group was shown.
- **Fix.** Each group has a `Draft`, which owns its photo from the moment of choosing. *Send* waits for it, and sends what had been typed by the tap.
- **Test.** `TypingIT.aPhotoStaysWithTheGroupThatItWasChosenIn`, `sendWaitsForThePhotoAndTakesNothingThatIsTypedMeanwhile`.
