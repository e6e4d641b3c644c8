# B252: junk from two addresses takes all the cookies

Ended for strangers by [tagged dials](../hidden-groups.md#floods). What a revoked device can still do is B117. The rest of this page is older.

**How it showed.** Two strangers sent 300 junk headers a second to a node on a busy uplink of 256 kbit/s. Of 19 joins that needed a cookie, three took 12 to 20 s. Before B228's fix the slowest took 4.1 s.

**Cause.** B228's fix rations cookies, and one machine may take half of the ration. Two take all, and an honest request gets one by luck.

**Fix.** A quiet machine may overdraw the ration, and the busy ones wait until that is paid back (`link.Replies`, S10). Unanswered requests count against being quiet. A second ration beside the first was tried, and let 100 machines fill too much of the uplink.
*Cost:* under a flood, an honest machine that asks often, such as a crowded NAT, may be left only half of the ration to compete for.

**Still open.** A flood from more than the 64 machines that are remembered, or from dozens that each ask once a second, passes for quiet. From 1,000 addresses, 7 of 40 honest requests were answered. B228's fix stays, since without it a flood splits the site from its groups.

**Test.** `RepliesTest.evenIfTwoMachinesFlood` and `orSomeDozens`: 40 of 40 are answered, where 6 or 7 were. `orAThousand` is expected to fail. In the first case the slowest of 25 joins now took 2.4 s, and in B228's all 40 sends were still `stable`.

**Found by** review.
