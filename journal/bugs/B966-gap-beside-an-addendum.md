# B966: a replacement got a gap for a message that it was given

**How it showed.** A lost device's replacement was added to a message that listed the lost one. It was told the message, and a gap.

**Cause.** Any feed that had been owed to the lost device raised one.

**Fix.** It does so only if the addendum leaves some of the feed out, and the device has not had all of it from a holder that knew of no revocation.

**Test.** `HuntTest`, with seeds 3137 and 10545.

**Found by.** The store's hunt, seeds 3137, 6603, 10545 and 12249.
