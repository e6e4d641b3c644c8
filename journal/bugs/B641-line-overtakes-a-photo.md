# B641: a later line overtook one with a photo

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** "CANCEL" reached everybody before the photo with "GO".
- **Cause.** Photos went to the node on a thread of their own.
- **Fix.** One person's lines of one group and priority go in turn, each once the last is saved or has gone plainly. So they no longer share a sync of the disk. Other people's, and urgent ones, do not wait for them.
- **Test.** `TypingIT.aLineDoesNotOvertakeAnEarlierPhotoUnlessItIsUrgent`.
