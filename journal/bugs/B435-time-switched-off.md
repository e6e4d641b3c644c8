# B435: time switched off (open)

**Found by** a model that read the documents against the promises.

**How it shows.** Time switched off, or spent behind a hung disk, does not count towards expiry, so an expired message can pass as fresh.

**Cause.** Expiry counts only time that has surely passed.

**Test.** `aMessageExpiresWhileItsHolderIsSwitchedOff`, expected to fail.
