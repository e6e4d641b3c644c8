# B91: two running devices of one name stop its groups

**How it showed.** A replacement started while the old device was still on. On real processes at 823493d a bystander had 58 views in 25 s, and 245 of its 400 sends were refused. A copied folder of credentials did the same.

**Cause.** By reading: both answer, the root finds a name listed twice, and calls the same tree again. Where they meet at one node they take the link from each other in turn, and each takeover ends the views.

**Fix.** None yet. Refuse an earlier generation once a later one has been seen. On a doubled name, shut one of the two out of the next call, and log the name.

**Test.** `OpenHolesTest.twoDevicesOfOneNameDoNotStopTheBystanders`, expected to fail.

**Found by** a tester.
