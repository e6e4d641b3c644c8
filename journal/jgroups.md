# Giving JGroups its best shot

The figures are in [past-jgroups.md](past-jgroups.md). This is what it took to make them fair.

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

## Tuning it again on a quiet machine

All of the above was on a machine shared with other work; 0866cc3 has its figures and reports. These trials came before the present figures: seed 1, one run each, with the lab at 0866cc3
(`lan-300` at 1356345). The first two ran side by side, and so did the next two. Times are in ms.

```sh
dev/alternatives/jgroups/compare measure /tmp/trial --systems jgroups --seeds 1 --scenario NAME --tuning TUNING
```

| scenario, tuning | split p50 / max | heal p50 / max | delivery p50 / p99 | packets/s | cores | MB | machine busy | remarks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `relief-60`, `relief-optimised-fixed-key` | 3,066 / 3,679 | 1,350 / 4,882 | 97 / 634 | 999 | 0.193 | 178 | 92% | |
| `relief-60`, `relief-quick-fixed-key` | 1,786 / 2,110 | 1,763 / 4,171 | 99 / 398 | 1,867 | 0.246 | 94 | 92% | 4 needless views |
| `relief-60`, `relief` | 3,648 / never | never | 93 / 3,283 | 957 | 0.212 | 95 | 49% | 45 missed deadlines, 12,400 missed messages, 110 needless views |
| `satellite`, `satellite-fixed-key` | | | | | | 77 | 51% | the group of 100 never formed; the other five did |
| `relief-300`, `wide-fixed-key` | | | | | | 192 | 100% | none of 45 groups formed; the delay line lost 312,726 packets |
| `rekey-300`, `crowd` | | | | | | 100 | 65% | never formed; the delay line lost 2.5 million packets |
| `rekey-300`, `crowd-fixed-key` | 1,426 / 1,942 | 1,872 / 2,904 | 1,184 / 2,870 | 304 | 0.058 | 82 | 58% | the delay line lost 2.4 million packets |
| `lan-300`, `crowd` | 3,709 / 4,346 | 4,915 / 5,102 | 61 / 185 | 446 | 0.087 | 142 | 84% | |

In the `rekey-300` rows the `crowd` tunings still had the slower timers of `wide-fixed-key`.

- **The quick tuning is the one compared**, since time is what is sought. Against the slower one it takes 1.3 s off a split, and sends nearly twice the packets.
- **The optimising compiler did not help.** It took 0.193 cores, where the same timers had taken 0.199 without it, on the shared machine.
- **Changing keys under loss is not cured by a quiet machine.** The groups formed this time, and then failed at the faults. So the key stays fixed in `relief-60`.
- **`rekey-300` measured the lab.** Its one site has one thread of the delay line, which Harrow's 28,000 packets a second fit and JGroups' 90,000 do not.
  The `lan` scenarios have no delay, so their packets stay on loopback.
