# B129: a bare `netcheck` fails for the old address of a peer that has moved

**How it showed.** Cho came back at another address, and Ben restarted. All were in one view, but at Ben `netcheck` added "no
answer" for the old address, and exited 1.

**Cause.** A node remembers addresses without names, dials them when it starts, and lists one that never answers for good.

**Fix.** Open, and not attempted. Without the name, that address cannot be told from the address of a peer that is cut off, and to
hide it would call a broken network well. The state directory would have to keep names. Meanwhile, name the peers: `harrow
netcheck ana cho`.

**Test.** `field.StatusTest.theOldAddressOfAPeerThatHasMovedIsNotListedAfterARestart`, which is expected to fail.

**Found by.** A tester.
