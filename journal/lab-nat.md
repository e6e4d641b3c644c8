# NAT in the lab

**The problem.** Teams sit behind carrier NAT and change addresses. The lab bound each node to one address in one flat network.

## Real processes

A node that changes its address must listen on every interface, so it needs a namespace of its own. A router namespace for each site would be the most lifelike,
but the delay line and the cuts would then see only public addresses and random ports, and could not tell whose packet they held.
So the lab's one namespace is all the routers. A packet passes it twice, into the delay line and out, and conntrack sees only the pass that is nearer the public site.
A NAT's new address gets a new conntrack zone, which empties its table with no further tool.

A first version moved a node's veth before it changed the address. A stand-in node showed one packet reaching a public site untranslated. The veth is now unplugged meanwhile.

## The simulator

A routed scenario runs in one shard. A NAT's table is used from both ends of a link, and a moved node would have to change shards. A large one will therefore be slow.
Other scenarios keep their old addresses, so their histories did not change.

## The hunt

At first 13 of 200 roaming seeds failed. Ten were the hunt's fault: a group spanned two NATs and had no public member, so it could not form. The shrinker slid into the same cases. Both now avoid them.
Then 3 of 300 failed ([B300](bugs/B300-late-behind-nat.md), [B301](bugs/B301-crawl-behind-nat.md)).

## What the node does with one event at a time

Two public members and three camps of three behind NAT, at 60 ms, with 10 messages a second. The simulator played ten seeds, before receipts, and no run failed. Real processes played one, after them.

| event | simulated runs with a new view | slowest heal, simulated | real |
| --- | --- | --- | --- |
| none, for 70 s | 0 | | |
| two NATs get new addresses | 1 | 1.4 s | no new view |
| four nodes get new addresses | 1 | 3.6 s | no new view |
| all nine do | 10, each leaving a member out | 4.1 s | |
| two nodes move, and move back | 3 | 1.1 s | 1.1 s |
| a camp is cut off for 40 s | 10 | 0.6 s | 0.5 s |

The real run with four new addresses failed all the same, for a needless view 0.7 s after the group had formed, on three overloaded cores.
Two camps with no public member never form a group, as expected without relays.
