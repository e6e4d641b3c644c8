# B330: a metered day costs over 10 MB (open)

**Found by** the tests, when their lossy case was restored.

**How it shows.** With 1% loss through a relay, an idle site pays about 40 MB a day. While a member is missing it pays 20, or 100 through a relay.

**Cause,** from reading. Each lost beat between the sentries ends their vouching, so every dormant link probes (M2). And the search for a missing member (T8) goes on at its usual pace.

**Options.** None was built, since each gives up a deadline.

| option | why not |
| --- | --- |
| end the vouching only once the sentries' link is suspect | That is a round trip later, and such a split takes 4.5 s already. |
| search only as often as a heal's 10 s need | Four members that each send 64 bytes in 6 s pay 3.7 MB a day for each missing one, on top of 5 to 10. |
| leave the search to the missing member, whose lost probes are free | It cannot reach a site behind NAT unless that site sends first. |

**Test.** `IdleTest.orALongOneThroughARelay` and `orWhileAMemberIsMissing`, which are expected to fail.
