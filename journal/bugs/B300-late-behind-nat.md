# B300: late views behind NAT

Open, but much rarer: [two causes were mended](../routes.md#b300-and-b301). What follows is as it was found.

`harrow lab hunt --roaming` found it with seeds 125 and 183, which pass without `--roaming`.

| scenario in `known-failures/` | draws that fail, of 60 | how |
| --- | --- | --- |
| `nat-late-heal` | 31 | the heal is a median of 4.4 s late; 25 draws have needless views, and 4 miss messages |
| `nat-unsettled` | 10 | a site is still in a view of its own 10 s after the last touch |

The cause was not looked for. `nat-unsettled` has no change of address, so NAT alone is enough.
A guess is that members of two such sites go on trying each other, although only a public member can join them.

At 0970123c `nat-late-heal` fails none of 40 draws, and `nat-unsettled` three. All three are [B1290](B1290-a-guest-holds-a-roll-call.md).
