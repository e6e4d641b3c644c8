# B252: junk from two addresses takes all the cookies

**How it showed.** Two strangers sent 300 junk headers a second to a node on a busy uplink of 256 kbit/s. Of 19 joins that needed a cookie, three took 12 to 20 s. Before B228's fix the slowest took 4.1 s.

**Cause.** B228's fix rations cookies, and one machine may take half of the ration. Two take all, and an honest request gets one by luck.

**Fix.** None, and none was tried. A second ration for machines that have been quiet might do. B228's fix stays, since without it a flood splits the site from its groups.

**Test.** `RepliesTest.evenIfTwoMachinesFlood` is expected to fail.

**Found by** review.
