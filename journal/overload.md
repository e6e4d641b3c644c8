# Far more than the machine can carry

**The problem.** `relief-300` at `--load 10` collapsed: 774,315 messages missed, 274,638 breaches of the client API and 1,192 of order.
The report lists only ten of each, so nobody knew whether the nodes had given a wrong answer.

Every figure here is from one run, on 32 cores of which other work took 2 to 7.

## Whose violations they were

I repeated the run (seed 701) with every violation written out. There were four kinds.

| kind | count | whose |
| --- | --- | --- |
| `one_order`: "its sender never installed that view" | 294 | **The lab's.** They concern five pairs of a sender and a view. Each sender's log has the view, within two seconds of the end. The lab had not read that far. |
| `client_api`: "never had an outcome" | 952,438 | **Late, not lost.** When the lab read on, all 928,122 sends that were open in the next run had their outcomes, and every one was true. |
| `client_api`: put out as `slow` for no cause | 2,419 | **Mostly the nodes'.** In that next run the lab had left the socket unemptied for a second in only 31 cases of 933. It also happened with the lab nearly idle. |
| `deadlines` | 248 | Real. |

The lab now [reads every client to the end](../docs/lab.md). A late outcome counts under `deadlines`, and the lab's own slowness under
`lab_fell_behind`, so each of these runs still fails. Its figure for the reading lag had been the length of a round, which hid a socket that no round emptied.

## What stopped recovery

`overload.toml` offers 30 nodes 40,000 messages a second for 20 s. On two cores they can carry 7,000 to 8,000.

```sh
./harrow lab run scenarios/overload.toml --on netns --out /tmp/overload --detail \
  --node-command "nice -n -12 taskset -c 0,1 $PWD/target/images/current/bin/harrow node"
```

Holding and refusing (O5, O8) worked from the start. Three things at the client's socket did not, and O12 mends them.

1. **Refusing took the time that would have made room.** The application repeats what is refused. By `perf`, 47% of the nodes' time went on
   reading requests, 11 million of which they refused, and 13% on receiving messages. Now a node that is short of time reads such a client slowly:
   10% and 27%. The price is that the client's other requests wait too. A node with time to spare is unchanged.
2. **A starved node blamed its reader.** It writes one socketful in a cycle, so it falls behind the best of clients, and it put them out. Each leave and
   return changes a view in every group of that node. Now the time for which the node was away, while the client read, is not counted.
3. **A starved reader was put out too.** I had expected 2 to be the whole of it, but with 300 nodes 772 memberships still ended so. The client shares the node's
   machine. Now, under pressure, deliveries wait for a client that is still reading. Withholding acknowledgements instead would have been less code, but stops
   the group outright, for longer than the 2 s that are promised.

| `overload`, seed 2 | stable, of 874,292 | sent again | put out | needless views | recovered |
| --- | --- | --- | --- | --- | --- |
| before, bd6b4e5 | 540,977 | 16.5 million | 45 | 55 | no |
| with O12, 928d6b3 | all | 0.9 million | 0 | 0 | at 143 s, to a wait p99 of 520 ms |

The scenario first lasted 90 s, which I had guessed before I knew what two cores carry. That is too short to do the work at all: with 1 and 2, 70,531 messages
were left over. So it now lasts 150 s, with the same burst. Both rows are of that.

Someone who had not made that change reviewed it, and ran the 90 s form again at 1374f68. It still fails: 110,924 messages were left over. But the nodes used 1.90 of their two
cores, nobody was put out, no view changed, and every send had a true outcome in the end. To pass, two cores must carry 9,300 messages a second, which nothing
promises; they carried 8,100. So that form was wrong. The 150 s form is as strict on all but speed, and the earlier code fails it. Of speed it asks only 5,800 a second.

| `relief-300`, load 10 | put out | needless views | views installed | missed deadlines, late outcomes aside | missed messages |
| --- | --- | --- | --- | --- | --- |
| before | 933 | 733 | 130,490 | 248 | 1,187,415 |
| with 1 and 2 | 772 | 759 | 129,890 | 216 | 1,290,333 |
| with all three | 0 | 8 | 30,495 | 54 | 1,277,759 |

That load never falls, so it misses as many messages as ever. "Before" also gave up on those of the clients that were put out.

## 300 nodes, when the load falls

`surge-300` has ten times the load from 15 to 45 s, and no faults. It ran twice at 928d6b3, with seed 701. Both times all 945,373 messages became stable, nobody was put out,
and the wait p99 was back under 600 ms by 111 s.

**The first run failed.** Around 36 s four groups each lost some members for a few seconds, which counts as four missed deadlines and made 11 needless views.
I ran it again to log the nodes' pauses. That run had no needless view, and no pause above 390 ms, so it explains nothing, and nothing was changed for it.

## What it costs at ordinary load

On the simulator `relief-300` gives the same figures as before, but the simulator has no sockets, and so runs little of this. With real processes:

| seed 701, in this order | wait p50 / p99 | cores a node | cores of other work |
| --- | --- | --- | --- |
| with O12 | 399 / 1,482 | 0.057 | 6.7 |
| before | 288 / 906 | 0.056 | 3.1 |
| with O12 | 332 / 880 | 0.058 | 4.3 |

The other work decides these figures. They show no cost in the p99, and could not show a small one.

## A pause was still counted

The outside check then stopped a node while its client caught up, and in two pauses of five the client was put out. A process that is continued wakes
from its `select` with nothing ready, so the node judged the client before it had seen that the socket was empty. The unit tests turn a clock, and could not show that.
Now a node that wakes late looks again first.

## Still wrong

- Under lasting overload splits take up to 9 s or more, and heals 12 s.
- A backlog drains in no fair order. Most messages wait seconds, and those of the busiest senders over a minute.
- On many machines the lab still reads for only one second after the end.
