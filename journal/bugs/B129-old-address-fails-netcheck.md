# B129: a bare `netcheck` fails for the old address of a peer that has moved

**How it showed.** Cho came back at another address, and Ben restarted. All were in one view, but at Ben `netcheck` added "no
answer" for the old address, and exited 1.

**Cause.** A node remembers addresses without names, dials them when it starts, and lists one that never answers for good.

**Fix.** `memory` has a new kind of line, which says who was last at an address. The status leaves out a silent address whose device has since
been met at another, unless it is a `--peer`. It is still dialled. An older build warns of those lines as damaged, and ignores them. An address
that was saved before this has no name, and is listed as before.

**Test.** `field.StatusTest.theOldAddressOfAPeerThatHasMovedIsNotListedAfterARestart`, and the test after it. The first used to begin with a
nameless address, which nothing could tell from that of a peer that is cut off. It now has the peer move.
In the first case `netcheck` now exits 0.

**Found by.** A tester.
