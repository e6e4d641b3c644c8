# B488: two keys in Latin-1 became one

**Found by** the `clients` tester, a model.

**How it showed.** `pub --key` with two names that differed in one letter replaced the first message with the second.

**Cause.** The JVM turns undecodable bytes into one mark, and only the message was checked for it.

**Fix.** Such a key is refused.

**Test.** `StaleNewsIT.aKeyThatIsNotTextIsRefused`.
