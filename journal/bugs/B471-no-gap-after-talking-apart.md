# B471: devices that had talked apart came back without a gap

**Found by** the `core` tester, a model.

**How it showed.** Two devices left politely, were cut off, joined, talked, left, and joined again after the heal. A listener heard none of five stable messages, and got no gap.

**Cause.** Any new membership counted as a first join, though its device may have been in other views.

**Fix.** A joiner says where its device's last membership ended, and that must be where this member saw it leave (V24). It costs about 16 bytes of a view's terms for each device that returns, and two lines of the register for each membership. A device that returns from a kill now causes a `merge` gap.

**Test.** `UnheardTest`, which also holds the joins that must stay silent.
