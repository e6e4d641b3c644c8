# B146: passwords could be guessed at the bridge as fast as it answered

**How it showed.** By reading.

**Cause.** Nothing counted wrong passwords.

**Fix.** `Guesses` allows each address ten wrong ones for a user, and then one a second. Any other connection is closed before its password is
looked at. The cost: a client with the right password is kept out while another at its address keeps guessing its user's. A guesser with many
addresses has that rate for each.

**Test.** `WireTest.afterTenWrongPasswordsOneASecondIsTriedAndOtherUsersGetIn`.

**Found by.** Review.
