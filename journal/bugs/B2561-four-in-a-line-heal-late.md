# B2561: four devices that heal in a line take more than 10 s

Found by a model tester of the fixes to the disk and revocations. The fix of B2402 made it worse.

**How it shows.** Four devices, 600 ms apart, are parted and heal in a line while a fifth is off. Ten heals of ten took 10.4 to 21.7 s, against P23. Before that fix, five of eight took about 7 s, and the rest 14 to 15 s. Where all hear each other it takes about 5 s.

**Cause (read).** In a line nobody has two witnesses besides the device that it vets, so `Vetter.mayBeStalled` waits 5 s at every edge.

**Traced.** In one simulated heal of 11.1 s the edges were vetted side by side. The last pair met after 2.8 s and waited its 5 s. Its report, the call, the answers and the install then took 3.3 s along the line.
A call that went out before that last vetting had ended would save about 1.8 s there, but hold the other members' sends meanwhile. A shorter wait would let a revoked device in past a peer that is only stalled. Neither was built.

**Fix.** With [one deadline](../one-deadline-for-silent-peers.md) nine draws of sixteen took 8.3 s, and the rest 15 to 17. In those, two pairs merged first. The middle two had heard each other all along, but `Scout` ignored an answer while another merge was on its way. It now greets that member too, and 24 draws took 8.2 to 9.95 s.

**Test.** `LineTest.soDoFourInALine`.

**Still open.** A model tester of the fix ran lines on the native program. Eight at 200 ms were late in 5 of 24 heals, by up to 2.4 s, where before all of five were, by up to 10 s. Five at 600 ms were late in 3 of 7, and took up to 17 s. Each late heal had partial views first, and a second merge. That is not traced, and has no test.
