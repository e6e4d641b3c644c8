# Who sent it

**The problem.** The view's key shows that a message is from a member, but not from which. Both answers are
built (O7): relays and the sequencer are trusted to pass on what they got, or each message is signed and
every receiver checks it.

`relief-300` with real processes at 98af86f, seed 103, one run each:

| | wait p50 / p99 | cores a node | machine | missed |
| --- | --- | --- | --- | --- |
| trusted | 243 / 619 ms | 0.052 | about 60% busy | 0 |
| `--signed-groups '*'` | 3,555 ms / never | 0.100 | 99% busy | 23,761 |

The signed run needs some 190,000 signature checks a second on top of the rest, and 32 cores did not have
them. It missed 83 deadlines, and 12,063 sends had no outcome when it ended. I have not established that
this was only backlog. No promise about keys or order was broken.

**Chosen:** no signatures by default. Any member can ask for them, and a view is signed if one does, so a small
command group can have them without the whole network paying. Signing a batch rather than each message
would be the way to make them cheap.
