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
them. It missed 83 deadlines, and 12,063 sends had no outcome when it ended. No promise about
keys or order was broken.

At c999e9b, with seed 831, the wait p99 was 582 ms trusted and 20,749 signed, with the machine 49% and 96% busy. The signed run missed two deadlines and no message.
At 2124e6a, with seed 881 on a faster machine, it was 528 and 1,271 ms, at 32% and 82% busy, and nothing was missed.

**Chosen:** no signatures by default. Any member can ask for them, and a view is signed if one does, so a small
command group can have them without the whole network paying. Signing a batch rather than each message
would be the way to make them cheap.

## The sends without outcomes

The lab waits 15 s after the traffic, and a send may be held for 30. So I pinned 30 signing nodes to two cores. Stopped
after 15 s, that left 13,617 sends open; run again with a long wait, every one had its outcome. It was backlog.

But the nodes bore it badly. Signatures were checked as packets were read, so a node that was behind answered its links
seconds late and was taken for dead. And when a sender's window reopened, a whole window of bytes went out, which takes
minutes to check and can no longer be refused; the next needless view then made much of it `unknown`. O11 mends both.

```sh
./harrow lab run scenarios/signed-overload.toml --on netns --out /tmp/signed --detail \
  --node-command "nice -n -12 taskset -c 30,31 $PWD/target/images/current/bin/harrow node --signed-groups '*'"
```

| | seed | needless views | sealed, for 90,000 offered | most memory | missed deadlines | without outcome |
| --- | --- | --- | --- | --- | --- | --- |
| before, at 64ca633 | 2 | 17 | 130,907 | 137 MB | 12 | 0 |
| | 3 | 40 | 140,039 | 123 MB | 17 | 0 |
| with O11, at fca6006 | 2 | 0 | 92,911 | 95 MB | 6 | 0 |
| at 0f0edef | 3 | 0 | 92,264 | 94 MB | 10 | 0 |

One run each, beside other work on the other cores. The wait is no shorter, since the cores check no faster, and a split
under such a load still misses its 5 s.

- A quota that halved whenever a poll took over 50 ms was no better (10 missed deadlines against 7), and was dropped.
- Letting a sender go down to one message on its way made a burst on a 600 ms link take 45 s, against 29 s unsigned.
  With four it took 25 s.

**A real loss of outcomes** turned up when I ran the hunt with every group signed and a quota of two, which draws out
every install. A parent that sent news of the tree while it was still fetching named its old view, and never corrected
that. Its children then dropped all that they sent for as long as the new view lasted. It needs no signatures
(`SlowFetchTest`). Whether it had a part in the run above is not known.
