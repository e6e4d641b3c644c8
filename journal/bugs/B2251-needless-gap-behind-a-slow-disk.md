# B2251: a newcomer with a slow disk got a gap for an older message

**Found by** the store's hunt, in seed 9100134.

**How it showed.** A message was kept just before a device first joined, and that device was told `may_have_belonged`.

**Cause.** The word of the message's age waited seconds for the newcomer's disk, and was then taken as new. So the message seemed younger than the device.

**Fix.** That wait counts towards the age. It costs nothing.

The hunt's four other needless gaps (9100191, 9100608, 9100720 and 9100941) were shrunk too. In each, the newcomer or the only holder had been rebooted, which is [B994](B994-newcomer-gets-a-needless-gap.md).

**Test.** `LeftOutTest.norIfTheWordOfItsAgeWaitsForASlowDisk`.
