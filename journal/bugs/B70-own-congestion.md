# B70: Harrow congests its own uplinks

**How it showed.** On the simulator at 823493d, sends waited up to 36 s on a local network of over 8 ms without labels, and up to 66 s behind queues of 50 ms. All were confirmed in the end.
On such a local network, two bursts of 180 messages of 60 kB left 73 sends without an outcome after five minutes at 9671f14. All now have one, the last after 155 s.

**Cause.** In the first case no site is found, so a site of ten takes ten copies. In the second a queue holds one packet, and the uplinks drop 20%; the rate rose again in every pause ([B205](B205-overshoot.md)), and came down only at 12% of loss.

**Fix.** In part. The first is mended as [B540](B540-slow-wifi.md), and [under 4 Mbit/s](../slow-sites.md#under-4-mbits) if the local network is twice as wide as the uplink (`SlowWifiTest.aLocalNetworkIsFoundIfItIsWiderThanTheUplink`). Finding sites from the gap between round trips was at first not tried: wired sites 20 ms apart, beside a satellite site, show the same gap, and would be taken for one.
Taking round trips of up to 28 ms for near was tried. `hunt-848920` then passed four draws of four, and `slow-drain` one, where none had; four random networks were no worse.
It was not kept, for the same reason: sites that are 10 to 28 ms apart would be one, and nothing would guard their uplinks. How much that harms thin ones was not measured.
For the short queues, messages to a peer whose uplink is limited were paced at twice its known rate. Under two seeds of `rough-dishes` the drops rose from 17 and 20% to 20 and 23%, and more sends had no outcome, so it was not kept.
With B205's fix, and 6% of loss counting while a known limit is pressed (L11), the drops are 8 to 16% and seven draws of eight confirmed every send, where each of four had left 121 to 364. The eighth left 47, and had a view 6 s late. The slowest sends still wait up to a minute.
*Cost:* a node at its limit on a link that loses 3% anyway may slow down for nothing now and then. Smaller packets were tried too, and dropped more.

**Still open** too where the root is at a dish and the queues are short: on one random network (2.2 Mbit/s, 583 ms, queues of 50 ms) sends waited up to a minute, and in one draw 89 had no outcome by the end.
With repairs on each hop, a message takes about as long to become stable as the sequencer may run ahead, so the pace hardly grows. That is B205's cause, and what was tried is there.

**Test.** `UplinkControllerTest.andWhileTheLimitIsPressedLessLossWillDo`. `scenarios/known-failures/hunt-848920.toml`, `slow-drain.toml` and `rough-dishes.toml`, expected to fail.

**Found by** review.
