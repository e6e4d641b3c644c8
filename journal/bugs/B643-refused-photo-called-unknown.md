# B643: a photo that the node refused was called Unknown

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** On a full disk its fate was `unknown`, with no reason.
- **Cause.** The library did not mark a failed upload as a refusal.
- **Fix.** Any failure of an upload is one, since the message has yet to be sent.
- **Test.** `TypingIT.aPhotoThatTheDiskRefusedIsSaidNeverToHaveLeft`.
