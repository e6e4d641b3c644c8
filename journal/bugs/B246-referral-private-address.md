# B246: a referral names only the private address of a machine on two networks

**How it showed.** A root could not reach a public machine that also had a private network. One of its members could, but was told the private address, and after 40 s the sides had not merged (T11).

**Cause.** Until a handshake, a link's contact is its last hint, and since B232's fix that was the second address alone.

**Fix.** The whole contact is hinted last. It costs nothing.

**Test.** `TwoNetworksTest.aReferralNamesTheWiderAddressToo`. On real processes the case now had one view within 10 s.

**Found by** review.
