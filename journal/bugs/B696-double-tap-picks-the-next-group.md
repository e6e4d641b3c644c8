# B696: a double tap on a group opened the next one

**How it showed.** The reply to an urgent line went to the wrong group.

**Cause.** A picked tab loses its badge, so the next slid under the finger. Tabs lacked B631's guard.

**Fix.** They have it.

**Test.** `TypingIT.aDoubleTapOnAGroupDoesNotPickTheOneThatTakesItsPlace`.

**Found by** a tester of the fixes, a model.
