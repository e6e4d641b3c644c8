# B251: groups that shared a link which had slowed each ran far ahead of it

**How it showed.** A site's link fell to 128 kbit/s under 700 kB/s in three groups. The site came to lack about 520 kB, and at the next leave it was put out in 11 rounds of 12. Before [B193](B193-flush-behind-bulk.md)'s last fix it was 260 kB and 6 of 12.

**Cause.** Such a link is suspected off and on. The sequencer does not wait for a suspect child unless that was already 24 KiB behind, and with B193's shorter lead it seldom was.

**Fix.** Nor does it run ahead of a suspect child whose link has been overrun in the last 5 s (O8). On simulated time the most that the site lacked under twelve seeds fell from 654 to 354 kB. That is still many seconds of such a link, so its key is late ([B176](B176-site-outrun.md)).
*Cost:* if a link is cut within 5 s of being overrun, that group numbers no more than 24 KiB until the verdict.

One run in some hundreds still ran 672 kB ahead, by couriers, while the link queued for just under the 1.15 s that stopped them. A queue of a fade now does.

**Test.** `OutrunInManyGroupsTest`.

**Found by** a tester.
