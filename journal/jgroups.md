# Giving JGroups its best shot

The figures are in [docs/jgroups.md](../docs/jgroups.md). This is what it took to make them fair.

**One port.** JGroups opens a port for each channel, and the lab cuts and counts one port for each node. `FORK` shares a port
but also the view, so it cannot give groups of different members. The adapter has a small transport of its own instead.

**A tuning that could never merge.** The first trial, of 8 and 60 nodes, was stopped after 100 s with no group formed. IP
fragments in the delay line were suspected, and cleared by a test. For the 8 nodes the fault was ours: `MERGE3` waits a tenth
of `check_interval` for its answers, and the "quick" setting made that 64 ms, on a link of 60 ms. Every tuning now sets it.

**Keys under loss.** Three ways on `relief-60`, at 0.5% loss:

| keying | result |
| --- | --- |
| in the view, RSA for each member, IP fragments | 9 of 10 groups never formed; one node reached 573 MB; the delay line lost 92,735 packets |
| fetched by `DH_KEY_EXCHANGE`, datagrams within the MTU | 4 of 10 never formed, with members left behind in old views |
| fixed, datagrams within the MTU | formed in 24 s, and met every deadline |

The first may be partly the lab's doing: all its nodes share one kernel pool for IP fragments. That is why the others avoid them.
The second differs from the third only in its keys. From its source, `ASYM_ENCRYPT` announces a new key on the first
transmission of a view only, and lies below the retransmitting layers, so a member that loses that packet cannot read the
repeats and must wait for a merge, which changes the key again. We did not trace this in the run. The fixed key keeps no
secret from a past member, but it shows what JGroups' membership can do, so it is the one compared.

**The satellite.** Only the fixed key was run. Two of six groups never formed, and the worst uplink dropped half its packets
before any message was sent. By arithmetic it could not carry the traffic either: the sequencer of 100 members sends 90 copies
of each message through 1 Mbit/s, which some four messages a second would fill.

**Outcomes.** The truthful outcome for a JGroups send is `partial` with everyone else missing, but the lab resends those for
ever. So the adapter says `stable`, and the table leaves out everything that rests on it.
