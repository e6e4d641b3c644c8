# B330: a metered day costs over 10 MB (open)

**Found by** the tests, when their lossy case was restored.

**How it shows.** With 1% loss through a relay, an idle site pays about 40 MB a day. While a member is missing it pays 20, or 100 through a relay.

**Cause,** from reading. Each lost beat between the sentries ends their vouching, so every dormant link probes (M2). And the search for a missing member (T8) goes on at its usual pace.

**Options.** Each gives up a deadline.

| option | why not |
| --- | --- |
| end the vouching only once the sentries' link is suspect | That is a round trip later, and such a split takes 4.5 s already. |
| search only as often as a heal's 10 s need | Four members that each send 64 bytes in 6 s pay 3.7 MB a day for each missing one, on top of 5 to 10. |
| leave the search to the missing member, whose lost probes are free | It cannot reach a site behind NAT unless that site sends first. |

**Test.** `IdleTest.orALongOneThroughARelay` and `orWhileAMemberIsMissing`, which are expected to fail.

## Tried

These were built at 0970123c, for the lossy case through a relay, and none is kept. A day costs 15 MB without loss, of which 5 are for the relay.
The last column counts runs at 1% loss in which a view ended when one of two relays died, or a NAT changed its address. Counts so small may differ by chance, but a needless split loses messages, and no option reaches 10 MB.

| option | MB a day | slowest of eight splits | needless splits |
| --- | --- | --- | --- |
| as it is | 40.7 | 4.35 s | 0 of 60 |
| a relayed link that wakes does not search for routes at once (W4) | 33.6 | 4.35 s | 1 of 60 |
| it searches when suspect, and not when overdue | 30.5 | 4.35 s | not run |
| both | 23.2 | 4.35 s | 2 of 60 |
| the vouching ends only at a suspicion | 21.6 | 5.05 s | not run |
| all three | 16.5 | 5.15 s | not run |
