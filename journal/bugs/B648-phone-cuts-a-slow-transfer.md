# B648: the phone cut off a slow transfer, and began it again for ever

- **Found by** a model, reading the code after the tester of clients and connectors, a model, had found the same in the server.
- **How it showed.** A photo that needed over 30 s to leave the phone never went, and held up later lines. A file that needed over five minutes never came.
- **Cause.** Each request had a fixed time in all.
- **Fix.** A download ends after a minute without a byte. A photo's request outlasts its 30 s for as long as the feed does.
- **Test.** `TypingIT.aPhotoAndAFileMayTakeMinutesOnASlowLink`.
