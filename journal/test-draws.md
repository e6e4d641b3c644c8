# Draws for the tests of `protocol` and `security`

**The problem.** One unused random number in `Station` turned four of these tests red, so they could not judge a change to the protocol.

**Options.** Looping over seeds in each test would have touched about 200 places. Running the suite several times cannot give one test more draws when it is in doubt.
We chose a JUnit extension that runs a test again on a new instance, with other random numbers for the same scenario. [docs/testing.md](../docs/testing.md) has its rules.
The number of draws follows from the datagrams that a test carries, and not from the clock, so that every machine runs the same ones.

**4fefa38b.** About 950 cases use a draw. Cheap ones were measured over 40 to 60 draws and the costliest over 3, and those that failed over up to 360.
Twelve unmarked tests failed on some draws, and two marked ones passed on some. We had expected tests that assume who is root, and found none, since rank follows from names and sites.
With one unused number, and with two, the only new red was `halvesMeetInOneMemberOnLongWays`, which then failed in a second way.

**Planted faults,** against ten quick classes: stability over survivors turned 2 cases red and a skipped flush 6, all by the safety check. An incarnation without its run
turned 1 red, a verdict 300 ms late 2, and half the tolerance of a fade 15. A held message that goes out under the old key turned none red, since the safety check does not cover promise 5.

**What went wrong.**

- JUnit keeps the first draw's instance, so a test of the heap measured two networks. The extension now empties that instance.
- After receipts, `SharedLinkTest` failed 22 of 80 draws where 4fefa38b had failed none of 160, and we blamed receipts. But with the link's delay varied from 30 to 50 ms,
  4fefa38b failed 19 of 200 and the new code 13. `Mesh` has no jitter, so its draws hardly move the timing, and a test can sit on a lucky delay.
  The cause was older: a numbered message did not hold other groups' bulk back. With that mended the test fails none of 60, and 8 of 200 with the delay varied.
- A rate over whole tests is too coarse for one that loops over many seeds itself. It can afford too few draws to be found worse.
