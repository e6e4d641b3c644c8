# B634: a line that was kept for nobody could not be sent again

- **Found by** the `page` tester, a model.
- **How it showed.** A device joined a group out of range, and sent a line. It had no buttons, and never arrived.
- **Cause.** The phone let go of a line once the node's disk had it, even if the node knew of nobody to keep it for.
- **Fix.** It lets go once the tally names another device. Lines stay on the phone for up to half a second more.
- **Test.** `TypingIT.aLineThatIsKeptForNobodyCanBeSentAgain`.
