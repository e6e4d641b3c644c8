# B1290: a guest holds roll calls up for eight seconds (open)

**Found by** a model that traced the three draws of forty in which `nat-unsettled` failed ([B300](B300-late-behind-nat.md)).

**How it showed.** The only public site's round trips fell from 2 s to 150 ms at a heal. Ten seconds later the group still had no common view.

**Cause.** It was the same in all three, and had little to do with NAT. A member that invites another puts off its answer for two round trips (T9). It took those from the guest's link as they were, which was 3 to 4 s with their variation, although every wait that the tree's round trip sets is bounded by the promised one.
The guests came in below their own head, and so never attached. One roll call timed out, and the next waited for the rest of that time.

**Tried.** In `Offers.invitePressingly`, bound the guest's round trip by `Tree.MAX_ROUND_TRIP_US`. The wait is then under 2 s, and nothing changes on a link of under 812 ms.

| at 0970123c | without | with |
| --- | --- | --- |
| draws of `nat-unsettled` that fail | 3 of 40 | 0 of 150 |
| 56 rough, flooded networks: failed, evicting | 1, 0 | 1, 0 |

Of those networks 53 had the same figures. In one the wait p99 doubled, but it was equal under six other draws. None of 107 trials was red, and the tests of `protocol` and `security` that are not tagged `long` passed.
**It is not in the code.** Those checks ended too late for a change that redraws trials, and the long tests and the plain survey were not run.

**Test.** `GuestTest`, which is expected to fail, and passes with that bound.
