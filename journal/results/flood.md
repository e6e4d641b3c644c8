# A minute's flood

```sh
unshare -n sh -c 'ip link set lo up && mvn -pl cli -am verify -Dtest=none -Dit.test=FloodIT -Dflood.seconds=60 \
  -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false'
```

One of three real nodes is flooded while another sends to their group. Two thirds of the packets are a real initiation: as
recorded, with a new ephemeral key, or cut short. The rest are junk of every type. Each address sends 25 packets of one kind and
never returns a cookie, so to the node it is forged; it is a loopback address, so that the test can count what it is sent.

The first three runs were on a 32-core machine that was busy with other work, the third on four of its cores; the last two had one to themselves. In each the view never changed, and no address got more bytes than it sent.

| commit | packets | addresses | seconds | read by the node | bytes sent, and drawn | peak memory before and after, kB | messages, all `stable` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 598a2ed | 3,000,000 | 120,000 | 60.0 | 3,005,121 | 1,106,885,732; 24,107,781 | 66,656; 79,592 | 1,422 |
| fb206dc | 3,000,000 | 120,000 | 60.1 | 2,912,256 | 1,106,885,732; 21,886,198 | 66,344; 79,024 | 947 |
| 1539a58 | 3,000,000 | 120,000 | 60.0 | 3,003,485 | 1,106,885,732; 23,887,461 | 73,636; 86,340 | 1,782 |
| 2124e6a | 3,000,000 | 120,000 | 60.0 | 3,005,570 | 1,106,885,732; 24,269,209 | 73,780; 86,552 | 1,922 |
| e8de64d | 3,000,000 | 120,000 | 60.0 | 3,005,776 | 1,106,885,732; 22,366,584 | 73,816; 84,468 | 1,942 |

What the node read includes its peers' packets. In the second run the machine's load average was 57 to 168, and about 3% never reached the node.
