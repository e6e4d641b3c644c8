# B85: `chat` dropped the tabs from what was typed

**How it showed.** On a terminal, `12`, a tab and `5` went out as `125`, and was `stable`.

**Cause.** JLine takes a tab as a request to complete a word.

**Fix.** A tab inserts itself. It costs nothing.

**Test.** `ScriptsIT.aTabThatIsTypedInChatIsSent`, which is the first case, on a pseudo-terminal.

**Found by.** A tester.
