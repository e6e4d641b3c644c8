# B442: a message came live and again as `kept`

- **Found by** the `stress` and `store` testers, each, a model.
- **How it showed.** With no restart, on a slow disk under a flood, or on one that was full for a second.
- **Cause.** What clients had been given live was known only to the disk, or to two lists of 16,384 hashes. A failed transaction or an overflow forgot it.
- **Fix.** Each client's `Inbox` remembers that in memory, as ranges of numbers.
- **Test.** `ConsumersTest.whatWasHadWhileTheDiskWasFullComesNoSecondTime`.
