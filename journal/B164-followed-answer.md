# B164: a forged answer drew a whole initiation to an unproved address

**How it showed.** `DatagramFuzzer` learned the echo of a dial, and sent 179 bytes with it from another address. They drew 295, against S9.

**Cause.** An answer from another address is followed by a dial (S16), and whoever saw the initiation can forge one.

**Fix.** Such a dial begins with a bare header of 29 bytes, which asks for a cookie. The cost: one more round trip to a machine that answers from another address. A forged refusal of 10 bytes still draws those 29, once for each repeat of the dial.

**Test.** `FloodTest.aForgedAnswerFromElsewhereDrawsOnlyABareHeader`.

**Found by** a fuzzer.
