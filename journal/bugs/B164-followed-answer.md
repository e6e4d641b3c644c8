# B164: a forged answer drew a whole initiation to an unproved address

**How it showed.** `DatagramFuzzer` learned the echo of a dial, and sent 179 bytes with it from another address. They drew 295, against S9.

**Cause.** An answer from another address is followed by a dial (S16), and whoever saw the initiation can forge one.

**Fix.** Such a dial begins with a bare header of 29 bytes, which asks for a cookie. The cost: one more round trip to a machine that answers from another address.
That still let a forged refusal of 10 bytes draw 29, and for a while S9 and the fuzzer made an exception for it. Both are as they were again: an answer that is shorter than the header draws nothing. A cookie from elsewhere goes with the dial's next repeat, so a machine with two addresses that wants a cookie is reached one repeat later.

**Test.** `FloodTest.aForgedAnswerFromElsewhereDrawsOnlyABareHeader` and the two after it, and `DatagramFuzzer`.

**Found by** a fuzzer.
