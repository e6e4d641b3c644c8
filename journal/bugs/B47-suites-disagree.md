# B47: the two suites judged a signature differently

**How it showed.** With the point of order two added to a signature's R, Bouncy Castle took 100 of 100, and libsodium none. Members
of a signed group would then deliver different messages.

**Cause.** One clears the cofactor, and the other does not. The same holds for a key, which a device may choose itself.

**Fix.** The Java suite requires R to be of prime order. A credential's key is held to the same under both suites, when it first
checks a signature, which also covers credentials that exist already. The cost, which was not measured: one more multiplication for each signature
in the Java suite, and one for each sender and view under either.

**Test.** `SuitesAgreeTest`.

**Found by.** Review.
