# B220: two laptops that swap addresses never meet again

**How it showed.** A router restarted, and gave each of two laptops the other's address. After 60 s each was still alone, and `netcheck` said "no answer" of a healthy peer.

**Cause.** A node never dials its own address, and it kept its old one until a peer said otherwise. So each ignored the other's knocks.
If both nodes restarted too, each dropped its only peer as being itself ([B182](B182-own-address-among-peers.md)), and so did not knock.

**Fix.** An address that the machine has given up is dialled like any other (D8). A node that remembers a peer's name, and has met nobody since its start, knocks (D9). *Cost:* those knocks, of 17 bytes every 3 s.

**Test.** `NewRouterTest.orIfTwoGetEachOthersAddress` and `orBoth`. On real processes they had one view within 4 s, and within 2.5 s if both restarted.

**Found by** a tester.
