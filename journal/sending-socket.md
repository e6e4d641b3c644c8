# A socket that only sends

**The problem.** A node had one UDP socket, and Linux charges a datagram to its socket until an interface has sent it. When a radio's queue stood still, its datagrams filled the usual 212,992 bytes in 49 to 136 s, and the node then lost its sound wired network too. Nothing forbade fragmenting, so in a tunnel of 1,420 bytes the probes of L13 arrived in halves, and every full packet followed them. And Linux reports success for a datagram that the machine's own queue drops, unless the socket has `IP_RECVERR`.

| option | why not |
| --- | --- |
| A larger buffer | It only takes longer to fill, and `wmem_max` is not the node's to set. |
| A socket for each interface | It needs a route lookup for each peer, which must follow every change of route. One stuck neighbour would still block the rest of its interface. |
| Replace the one socket when it is full | What arrives between its last reading and its closing is lost, and the selector's key changes under the loop. |
| `IP_RECVERR` on the one socket | Every ICMP error then makes the next send fail, whomever that is for, and fills the receive buffer until it is read. |
| The kernel's `SndbufErrors` | It counts every program's drops together. |

**The choice.** A second socket on the same port only sends, and is replaced whenever it is full. The datagrams that are stuck stay charged to the closed one. An interface's queue is bounded, so there are only so many replacements, after which its datagrams are dropped at once, and counted.

A one-instruction BPF program steers all that arrives on the port to the listening socket. Linux finds the socket for an ICMP error by the same lookup, so the sending one can have `IP_RECVERR` and never hears of ICMP. Its queue of errors then holds only "too long", which tells a refused probe from a real failure without `errno`.

Fragmenting is forbidden with `IP_PMTUDISC_DO` and not `PROBE`, so that a route narrower than 576 bytes shows as an error. A datagram of the least size then goes by the listening socket, which fragments it as before. Without that, packet radio would have stopped working.

**Test.** `OwnQueuesIT`.
