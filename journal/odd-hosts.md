# Odd hosts

Public reports about other systems gave 18 situations to try, and eight failed. This page has those that concern meeting, starting and diagnosis.

## Members that never met again

Nine routed nodes lost power, and two returned. Each had saved only the peers that it had links to, twelve at most, so they stayed apart.

| option | why, or why not |
| --- | --- |
| Raise the twelve | Every remembered peer is dialled at the start, is asked before a join (R7), and is tried for as long as the node runs. A whole group of them would slow every start. |
| Save a sample, such as one of each site | Any two may be the ones that return, so no sample will do. |
| **Save every member, and dial only the missing** (D13) | Chosen. The register already says who is missing. A node that finds its group through a neighbour within 4 s dials nobody more. |

The saved list holds the rosters' own contacts, so it costs a reference for each member. A map of its own would have taken about 770 MB in a simulation of 4,000 nodes, by estimate.
The search slows with its age, since a device that is dead and not revoked stays missing for ever. So two nodes that have both run for half an hour take up to a minute to notice a route that returns.
Two survivors of 4,000 need up to 200 s, at twenty tries a second.

## Interfaces

Only the first eight networks were knocked on, in the kernel's order, and with no gateway nothing put the real one first. A knock is 17 bytes, so the bound is now 256, and overflow goes by what sysfs says of each interface.
Where several interfaces have one subnet, as with 169.254/16, the kernel sent every knock out of one. Those knocks now go to the limited broadcast address, for which it goes by the source. That alone failed: the dial that answered a knock left by the first interface again. So answers to 169.254/16 name their interface, as those to `fe80::/10` do.

## What is absent

`OptionalParts` owns everything that may start late. For the UDP port, waiting before the start was the other option, but local clients would then have had no node. `IP_FREEBIND` binds it at once.
The price is that a mistyped address is a warning, and no longer a refusal.

Without a home, the state goes beside the credentials or into `/var/tmp`. `/tmp` is not used, since it is often emptied at a reboot, and the state holds what was confirmed as saved.

## Diagnosis

The log had some causes, but `status` and `netcheck` had none, so netcheck blamed the peer for this machine's firewall. All three now share `Trouble`.
A filter on the way out shows as `EPERM`. One on the way in shows nothing, and its rules take root to read. But the kernel loops a broadcast back through the same rules, so a node that misses three of its own knocks knows.
The first version blamed a firewall that was not there, when a very slow node knocked three times before it read its socket. So a knock counts only a second and a cycle after the last.
That finds no firewall which lets broadcasts in and drops the rest, and none at a node that listens on one address.

## A leave against the settings

Refusing `harrow leave` for a group that the settings name would have broken scripts. Letting every leave stand would have made it impossible to come back by the settings. So the state has the groups that were last named, and the later of the two stands.

## The bridge after a thousand connections

After 1,030 local connections had come and closed, the bridge served no new client for over 10 s. It looked like a lack of descriptors, and was not.
The bridge read `/proc/net/tcp` on its event loop to find each connection's user, six times for one that had closed, at about 15 ms a table. A burst now shares one reading.
Netlink's `sock_diag` would answer for one connection directly, but the services' sandbox has no such sockets. [B1750](bugs/B1750-a-reset-connection-takes-the-next-owner.md) has the connections that were reset before they were accepted.

## arm64

The portable package's files ran under `qemu-aarch64-static` 7.2, with Debian 13's OpenJDK 25.0.5 and libsodium and without the warm-up, in a group with two x86-64 nodes. All 404 sends, of 3,000 bytes and from both sides, were `stable`.
A put and a kept message from the arm64 node outlasted its kill, it fetched what was kept for it meanwhile, and its polite stop was confirmed.
That libsodium has no AES-GCM there, and the node said so. The node could not attach the program that steers a port's datagrams, so the second socket was not tried. Emulation shows nothing of speed, or of arm64's weaker ordering of memory.
