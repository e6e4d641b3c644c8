# B954: a kept message's last second was cut off

**How it showed.** A message that came with under a second left was told with none, and not passed on.

**Cause.** Such a row stays ten seconds longer, to be read, and its true expiry was overwritten.

**Fix.** It now stays for ten seconds beyond that expiry, so the time left follows from it.

**Test.** `ExpiryTest.aMessageThatComesWithLittleTimeLeftKeepsIt`.

**Found by.** A tester of the record, a model.
