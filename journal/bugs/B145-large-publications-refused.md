# B145: the bridge's large publications were refused long before 32 MiB waited

**How it showed.** A member paused for 0.4 s, and 92 of 300 publications of 10 kB were refused, or at QoS 0 lost. Large messages in one group
could also get another group's refused.

**Cause.** `Lanes` counted open sends, but the node also bounds their bytes: for each group, and for each client.

**Fix.** A lane bounds its open bytes below both, and the rest waits at the bridge. So a bridge sends a group at most 768 KiB in each round trip.

**Test.** `LanesTest`.
In the first case all 300 now arrive.

**Found by.** A tester.
