# Spare copies on far links

*Superseded by [the second timing layer](timing-layer.md): second copies now come out of the budget for the uplink (L4). The rule numbers below are those of ebea54a and before.*

**The problem.** A message is stable when its slowest path is. In a group on five sites it crosses ten
lossy legs, and waits behind any loss of the last round trip on each. At 0.5% loss the calm p99 was
380 ms against a p50 of 224, and made up much of the overall p99.

**Options.** Sending each segment twice doubles packets, which is what costs processor time. Parity
packets add packets too, and a decoder. A copy of a recent segment in the unused room of a packet that is
going anyway (L11) adds only bytes. Only the last was built.

**Numbers.** The 86-node `relief-300` on the simulator, seeds 2, 3, 4. The same commit also let an idle
node poll at once, which accounts for about 5 ms.

| | wait p99 | calm p99 | packets/s | kbit/s a node |
| --- | --- | --- | --- | --- |
| without | 466, 475, 454 | 386, 381, 375 | 512, 525, 499 | 1,641, 1,665, 1,508 |
| with | 422, 416, 399 | 290, 281, 266 | 519, 533, 505 | 1,964, 1,986, 1,805 |

**The price** is a fifth more bytes in all, every one of them between sites. So a node stops for 10 s at
any sign of strain on its uplink, and never does it on idle links. Someone who pays by the byte would
want a switch, and there is none.
