# B631: a double tap deleted an unsent line

- **Found by** the `page` tester, a model.
- **How it showed.** A double tap on *Do not send* deleted two lines, and one on *Send again* deleted its line.
- **Cause.** The first tap moved another button under the finger.
- **Fix.** Every button that cannot be undone is a `finalButton`, which ignores a tap within 700 ms and a finger's width of any earlier one. Deleting several lines at one place takes that pause.
- **Test.** `TypingIT.aDoubleTapLetsGoOfOneLine`, `aDoubleTapOnSendAgainKeepsTheLine`.
