# The open defects' rates and conditions

[The manual](../docs/defects.md) gives each open defect one line. These are the finer conditions and the rates that had been measured by `0020f331`, for whoever sets out to mend one.

- **B61.** If two sides of more than 20 members in all can meet through only one pair, and through no [relay](../docs/relays.md), the heal takes up to 5 s, and 1 s for every 20 pairs: 27 s for 21 against 21. It is slower where an uplink is thin and busy, where only the larger side can dial,
  where the larger side's member of the pair has joined or restarted during the split,
  and by a second or so at 600 ms between several sites. Open the way between more of them.
- **B93.** After a cut that leaves two halves joined by one member, about one time in twenty-five the group has no key within 5 s. Rarely, at 600 ms, what is sent 10 s after the cut has not reached everybody 10 s later.
- **B66, B75, B169.** At round trips near 600 ms, or under overlapping faults, some splits take 5 to 8 s (up to 14 s if the cut is partial and lossy) and some heals over 20 s. Of 400 random networks 6 were late, by up to 2.6 s, mostly since one site waited for the old view's last messages. Several of the regressions fail so: most in about one run of ten, one where a root is lost during a one-way cut about as often, and one with a link of 2 s always. A late heal can bring a needless view.
  After a burst of 5 MB at 600 ms and 3% loss, up to a quarter of the sends may still have no outcome 25 s later; in another such case a dozen are unconfirmed in about one run of eight. After a network that was scattered in four heals, one regression is a second late, or leaves up to 134 messages unconfirmed, in every other run.
  On thin radio links an idle site can use a little over the 50 kbit/s that its test allows, one split in five is up to a second late, and once a fade of 0.5 s ended a view (no test of that).
- **B193.** After bursts of `normal` sends in several groups at once, a site on a thin link gets about one key in five late, and a leave can end unconfirmed. If the root crashes then, most of such a burst ends `unknown`. Now and then a burst and a leave in one group make its key half a second late (no test). Send large transfers as `bulk`, or to one group at a time.
- **B117.** A flood of handshakes that is made with a revoked device's files, or from over 8,192 recorded dials, can keep the handshakes of a site from being served, from behind that site's NAT or from hundreds of addresses. Until the node has found its uplink's limit, the replies can fill that.
  The files also let it hide the warning of a twin (no test of that). Anybody's junk from many addresses can delay by half a minute a second side's meeting with a node that has lost its disk and has no `--peer`.
- **B140.** A starting node that has not heard of a revocation can take the device into a view although a peer that knows is within reach. It waits only for peers that it was given (`--peer`), and only if they answer within a second and have told it within two (five, if the handshake needs a cookie or a second address). It does not wait for a name that takes over 3 s to resolve. Announce the revocations at a new node before you use it.
- When two halves meet in one member over 600 ms links, in about one run of 75 a send is heard by all only after 10 to 15 s. None is lost. Its node gives up its links across the cut one after another, and each verdict holds sends afresh (O13). The mark for B62 on `halvesMeetInOneMemberOnLongWays` excuses this too.
- A split just after every member has sent a burst, on uplinks of 128 kbit/s, took a little over 5 s in one run of three on real nodes.
- `crowd-3` failed one draw of twelve, which is worse than its baseline. It is still held to that.
- **B302** stays because waiting for a longer route would slow every split by a quarter of a second.
