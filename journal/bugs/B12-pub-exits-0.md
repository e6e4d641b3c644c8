# B12: `pub` exited 0 without sending, or after destroying the text

**How it showed.** `harrow pub ops '-help is on its way'` printed the help, and exited 0. With a `LANG` that was not installed,
every letter beyond ASCII arrived as U+FFFD, and was `stable`.

**Cause.** Picocli read the word as a cluster of short options, and help wins over every error. The launcher mended only the
locales named `C` and `POSIX`, but the JVM falls back to ASCII for any that is absent.

**Fix.** Short options do not cluster, and help or the version after `pub`'s group is a usage error. The launcher uses `C.UTF-8`
for every UTF-8 locale. `pub` and `chat` refuse text that holds U+FFFD; `pub` still takes any bytes on standard input. Two
siblings: `--whole` beside a message ignored the input, and is now an error; a piped `chat` exits 1 unless every line was
confirmed. A message that is exactly one of `pub`'s own options is still that option, so the help shows `--`.

**Test.** `ScriptsIT.aMessageThatLooksLikeAnOptionIsSentOrFails` and `textIsSentAsItWasGivenOrRefused`. In the first cases `pub`
now exits 2, and delivers the text intact.

**Found by.** Review.
