# Keys in memory, and who holds a seat

A review showed four faults: ended views' keys could be rebuilt from a node's memory minutes later; no key ever aged; a copy of
`device.key` could answer under a member's incarnation; and a root made two keys show the same eight digits in 109,153 tries.

**Erasure.** The copy that the review found was a buffer in `Hash.of`. The soak had missed it because it dumped live objects. Reading
`/proc/PID/mem` instead, it found 9 to 37 old secrets in each of eight nodes, about 6 of them the drill's. Those were whole secrets in any place, and the collector
leaves one behind whenever it moves a live key, which no wiping of arrays can reach. So secrets now live in `OffHeap` slots. We did not measure the wipe alone.

Two runs after the fix still failed. Six of the secrets in each node were the drill's, whose engines are abandoned and whose seed is public; it is now left out.
Two more, in one node of eight, were arrays that a collection had copied while a primitive's caller held them. The soak's agent walked the stack at just those moments,
which made such a collection likely, and it now allocates nothing there. The window itself remains, for microseconds at a time, and SECURITY.md says so.

**Link keys.** A new handshake every few minutes would also heal a session after a theft, but costs about 570 bytes: with 50 sessions and
a period of two minutes, a fifth of a 9.6 kbit/s link. And it cannot erase anything while the peer is out of reach. A one-way update costs no byte, since
the phase fits the packet's type, and runs by the local clock. It does not heal; but whoever has read the memory has the device key as well.

**Incarnations.** A signature by a key in memory would add 96 bytes to each hello. An X25519 run key adds 32, replaces the boot id of 8,
and costs one more exchange at each end. A roster's entry grows by one byte, the number of the join. An incarnation stays at 64 bits, since a thief
must match a given one (2^64), and not find any two alike. A key id has the opposite problem, so 80 bits would have fallen to 2^40 tries, and 96 are shown.
Frames that end a membership (`Gone`, `Absent`) still count from any run of the device, because a leaver may have restarted by the time they are judged.

**Handshakes.** For names of three letters and one grant they took 401 + 273 bytes, and now take 297 + 265 with the run key: the static key is no longer sent twice,
and the padding allows for 32 bytes, not 128. Without any padding it would be 56 fewer, but a node would then answer a forged address with more than it was sent.
Pieces are kept only after a cookie, which costs devices with long credentials a round trip, and gives a flood of forged pieces no table to fill.
