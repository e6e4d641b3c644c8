# B871: metered devices on one subnet took each other for free

**Found by** a tester, a model, in the fix of [B540](B540-slow-wifi.md).

**How it showed.** Four idle devices on a private APN paid 144 MB a day between them, where they had paid 41.

**Cause.** One answer served two questions: whether a link shares the uplink, and whether it costs money. A wrong vote shows itself by congestion, which an idle link never has.

**Fix.** A link that is near only by vote stays metered (M1). Its width earns no vote, since paid links can be wide: its train must overtake one to another site (D12), and it has three tries. The four now pay 44 MB.
*Cost:* a metered crew on Wi-Fi of over 8 ms is found only if that is over twice as wide as its uplink. Otherwise each member draws its own copy of a message, unless they have a `--site`.
At first such a link could not lead to a sentry either, and a second tester, a model, found a crew that paid 12 to 18 MB a day for it. It now can.

**Test.** `SlowWifiTest.aMeteredCrewPaysForOneWatchHoweverManyGroupsItIsIn`, and `SlowWifiTest.meteredDevicesOnOneSubnetPayLittleForEachOther`: a link took 17 MB a day without the fix.
