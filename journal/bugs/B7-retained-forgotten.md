# B7: a running bridge erased its retained values when its node restarted

**How it showed.** Ten retained values had PUBACKs. The node restarted, one message was delivered before the bridge was back, and none of
the ten was served.

**Cause.** A bridge that came into the middle of a view dropped all that it held, since it could not take part in that view's comparison.

**Fix.** It keeps them, and asks for a new round of comparison, in which every bridge takes part. It costs one more kind of envelope, and a
round of digests whenever a bridge comes back late. Until that round ends it may serve a stale value, as after any heal.

**Test.** Three tests in `ReconciliationTest`, named `aBridgeThatComesLateIntoAView…`. They replace one that asserted the erasing. In the
first case all ten are now served.

**Found by.** Review.
