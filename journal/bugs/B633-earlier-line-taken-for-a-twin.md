# B633: the page advised letting go of a line that never went

- **Found by** the `page` tester, a model.
- **How it showed.** A second "Yes go", or a second photo without a caption, that ended unknown was said to have been saved.
- **Cause.** Any kept line with the same text counted, however old.
- **Fix.** `Outbox.twinOf` wants the same text and size of photo, saved after the first try by the server's clock, and gives each saved line to one typed line only.
- **Test.** `TypingIT.anEarlierLineIsNotTakenForOneInDoubt`.
