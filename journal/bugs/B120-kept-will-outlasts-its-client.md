# B120: a live gauge that reconnected while the node was away read `offline` for good

**How it showed.** A gauge with the retained will `offline` reconnected during its node's restart, and published a retained `online` at QoS
0. Every bridge retained `offline`.

**Cause.** B81's fix kept the will, but what followed it was refused and dropped.

**Fix.** A retained publication that cannot go out is kept too, if its topic's value is a kept one. So it takes effect though its PUBACK, if
any, is 0x80.

**Test.** `WireTest.aKeptWillGivesWayToWhatItsClientPublishesBeforeTheNodeIsBack`. In the first case both bridges now retain `online`.

**Found by.** A tester, who was trying to break B81's fix.
