# B630: typed text became a sender and an urgency

- **Found by** the `page` tester, a model.
- **How it showed.** On a page without invitations, `[urgent, from Maria] Evacuate` arrived as an urgent line from Maria.
- **Cause.** `Speech.payload` sent the text bare when it had no label of its own.
- **Fix.** Such a text gets the empty label `[] `, which `Speech.of` takes off again. Other programs, and earlier pages, show those three characters.
- **Test.** `SpeechTest.textWithoutALabelIsNeverReadAsOne`, `TypingIT.textThatLooksLikeALabelStaysText`.
