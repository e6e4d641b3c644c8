# B107: a broken pipe was an error in other languages

**How it showed.** With `LANGUAGE=de_DE`, `harrow sub ops | head -1` printed an error and exited 1.

**Cause.** The fix of [B13](B13-sub-full-disk.md) knew a broken pipe by its English text, which the C library translates.

**Fix.** After a failed write, the command breaks a pipe of its own to learn the text. It costs nothing otherwise.

**Test.** `ScriptsIT.aReaderThatHasSeenEnoughIsNoErrorInAnyLanguage`, which shows the bug only where the C library's German is
installed. The first case now exits 0 in German, French and Spanish.

**Found by.** A tester.
