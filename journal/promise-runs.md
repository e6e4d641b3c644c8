# Past runs of the outside checks

These are the runs since the freeze of wire 7 and those up to `4fefa38b`, as they were written down at the time. [Checking promise 8](checking-promise-8.md) has some of those between,
and [docs/promises.md](../docs/promises.md) says what is checked today.

## Runs

### Tokens after lost disks, and followers that stall

**At `8eb23ca6`, five runs with 724,972 sends found no wrong key, order or outcome, and nothing lost from the disks. But in two of them followers were not told some kept messages before the run ended (B2141, open).**
They were model-run, on the native program, with the extended checker and the second judge of the next section. The judging model had written none of the code but two small mends. Each seed was fresh and ran once, on a machine whose load was 90 to 220 on 32 cores. `eedd4a83` came later, and was not run.

Nodes were killed, paused, cut off, and restarted on old and empty disks, and the first four runs revoked a device. This time programs also repeated the tokens that a lost disk had forgotten, at once and later.

| seed | sites, round trip, loss | sends | kills | slowest split, heal | wait p99 | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 9301 | 12+4+3+3, 80 ms, 1% | 79,794 | 54 | 2.9 s, 2.9 s | 4.6 s | none |
| 9302 | 18+4+3+3, 100 ms, 1% | 178,255 | 63 | 2.3 s, 3.0 s | 6.4 s | **`kept_is_not_lost`, 5** |
| 9303 | 7+7+7+7, 240 ms, 3%, no labels | 127,823 | 70 | 3.0 s, 5.7 s | 20.0 s | **`kept_is_not_lost`, 354** |
| 9304 | 20+3+3, 80 ms, 1%, one hot group | 203,253 | 64 | 2.0 s, 3.6 s | 6.6 s | `hold_ms`, 6 |
| 9305 | 12+8+6+4, 120 ms, 2% | 135,847 | 27 | 2.7 s, 4.4 s | 7.1 s | none |

- **B2141.** Every owed message was in every final `log`. But from some message of an author on, a node's `follow` gave none of that author's, and no gap. Nor did a joined client get those that had not come live.
  In 9302 it was one node and one author, from that author's first message after a restart, for 60 s. Another node's follower had each within 5 s. In 9303 it was most nodes, largely for the authors of other sites, for up to 145 s. Both lasted to the end, 20 s or more after the last view.
  That looks like the wait for an author's earlier messages (H6). The cause was not traced, and nobody knows whether it ends.
  It is older than this code: 9303 with 190 s of faults showed it at `f077f998` too, at four nodes, for up to 150 s. A first guess, that groups waited too long in line to ask, was therefore wrong.
- **`hold_ms`.** The four misses that the report prints took 3.0 to 3.3 s for a hold of 2 s, while the recorder itself ran over 1 s late.
- **Tokens.** No device was told two copies of any of 10,530 tokens on one disk. After a lost disk 1,432 repeats were recognised, and 78 were saved anew, each with `may_repeat`. Ten tokens were not judged, since their only known disk was replaced. Whether their followers stalled was not judged.
- **The judges still judge.** Six faults were planted in copies of 9301's record: a second key, a delivered message called `refused`, `partial` called `stable`, a token with two ids, a second copy told, and a message taken out of a log. The second judge caught each, and `outside/check` the third, which alone was given to it.

**From the manual, on two or three real nodes.** 200 orders and a file were repeated after old and empty disks, in reach and cut off, and each node had each once. A first send with a token took up to 0.2 s longer than one without.
TAK lost and repeated none of 554 pinged markers and chats through kills of server and node, a cut and lost disks. `archive` met a full disk, an expired file, puts and formulas, and was wrong only about [a slow reader](archive.md) (B2140, mended). No real spreadsheet was run, and no power was cut.

### Sealing anew, machines and tokens, on the native program

**At `ebb200ee`, four runs with 515,147 sends found no loss, wrong answer or leak. They found one protocol bug that cost only time, and three rules that had stopped judging.**
These were model-run: a model that had written none of the code extended a copy of `outside/check`, and wrote a second judge for keys, order, outcomes, revocation and tokens. Neither is in this repository.

Nodes were pinned to three or four busy cores, so that they shared machines. Besides the usual faults, roots, whole machines and sites were killed, paused or made to flap, and each loss of a cascade fell during the last one's return.
Every run revoked a device. An eighth group had `once` sends, with repeats and misuses, and in the last run sends whose answers a kill cut off.

| seed | sites, round trip, loss | sends | deliveries | kills | slowest split, heal | broken |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | 18+4+3+3, 80 ms, 1% | 147,685 | 2,236,671 | 22 | 2.4 s, 3.3 s | none |
| 9102 | 20+3+3, 80 ms, 1%, one hot group | 164,627 | 3,145,617 | 54 | 2.3 s, 2.2 s | none |
| 9103 | 7+7+7+7, 240 ms, 3%, no labels | 93,572 | 1,483,594 | 36 | 2.7 s, 5.4 s | `arrival_is_told`, once |
| 9104 | 12+8+6+4, 120 ms, 2% | 109,263 | 2,242,152 | 49 | 2.6 s, 2.8 s | none |

The nodes counted 16,981 installs of prepared views and 37,598 early receipts. 25,085 sends that were made in an open view were delivered in a later one, held or sealed anew. No counter shows rounds or batched sends, so those were only provoked.
The revoked device read none of the 399,169 sends of nodes that knew. Each of 7,684 tokens had one id, and none of 186,365 owed deliveries was lost. Twelve tokens were not judged, since their author's disk was replaced before another was seen to have them.

- **Honest nodes dropped each other's frames as malformed,** 29 to 245 in a run. Logging the JVM's exceptions named the cause: [B1940](bugs/B1940-offers-carried-opening-markers.md).
- **Promise 8 had been partly unchecked since `c0d081f6`.** The recorder's `status` request had a `group`, which the node then began to refuse, so `missing_is_remembered`, `arrival_is_told` and most of `missing_has_causes` had nothing to judge. That is mended from seed 9102 on, and the tour fails if it recurs.
- **The one violation is the rule's error.** Five devices were named as missing during their very first joins, at the run's start. They had been in no view, so nothing was missed, and first joins cause no gap. The rule now gives a first join as long as a heal to meet the others, unless the view itself names that device as missing. The tour has a client arrive during its split, and must judge that.
- 3,867 sends reached a member that asked to join after they were made, and before their own `rekeying`. A held send may do so, and no client can tell one from a send that was sealed anew. So V22's rule about newcomers is not checked from outside.

Planted in copies of a record, a second key, a delivered message called `refused` and a token with two ids each failed the second judge. A `stable` that overlooked dead members passed it, and failed `no_false_witness`.

### Kills, relays and deputies

**At `4c95f763` the frozen checker found nothing in 267,716 sends. An extended copy found one short list of the missing that was called complete, which is not mended.**
A model that had written none of the code ran them, on three to five cores each, which were often full. The extended copies are not in this repository.

| code | checker, seed | sends | slowest split, heal | broken |
| --- | --- | --- | --- | --- |
| `0020f331` | extended, 47625, replayed | 77,368, and 5,044 in the kept group | 4.4 s, 4.3 s | P33. None of 34,517 kept deliveries was lost |
| `a17c3da0` | frozen, four stages cut short, 64015 | 93,008 | 3.0 s, 5.1 s | none |
| `4e0b51a3` | frozen, `radio`, 8562 | 712 | 2.3 s, 1.4 s | none |
| `4c95f763` | frozen, `radio`, 8562 | 712 | 2.6 s, 2.0 s | none |
| `4c95f763` | frozen, 3510 | 133,192 | 3.2 s, 4.5 s | none |
| `4c95f763` | frozen, 75464 | 133,812 | 3.3 s, 5.1 s | none |
| `4c95f763` | promise 8 and the store, 3075 | 26,808 | 1.5 s, 5.2 s | none |
| `4c95f763` | lists of the missing, kept messages, the bridge and relays, 28611 | 21,721, and 10,784 in kept groups | 1.5 s, 1.9 s | **promise 8**; P25, P33. None of 64,642 kept deliveries was lost |

The last four seeds were first begun on `4e0b51a3`, and stopped because later mends were ready. The two frozen ones had broken nothing so far; the other two were not judged. `radio` also held before its mend, so one run of it does not show that mend.
P33 forbids TCP, and is older than relays. P25 objected to the splits that followed the killing of both relays, since it counts only faults of members. With busy cores, the sites merged 9 s after the relays were started again.

**Mended, and seen to hold in a later run:**

- A site that could use only TCP never got back to a relay that had restarted. Two sites stayed apart for 250 s, until UDP returned.
- A bridge with `--state` lost kept messages for good: up to 7 at a SIGTERM, and up to 161 at a SIGKILL just after a heal.
- `sub` without `--resume` lost 49 of 740 kept messages in three SIGTERMs.

**Not mended:**

- A device that went away seven seconds after its group formed was never named by later newcomers, whose lists stayed incomplete: in one to three of twelve small groups, in all three runs at 80 ms, and not on a local network. By the code, its registration had not crossed yet, and a sighting is not passed on (G6).
  This was first taken for safe. But in seed 28611 the last member that had seen such a device began to leave, and another then called its list complete without it, in that view and the next. All others who had known it, and the device itself, had lost their disks.
- A keyed message outlives a replacement that expires before it has reached every holder.

**Also held:** deputies that enrol, grant, revoke and are revoked; kills in the middle of a file; a full disk; flipped bits in a store; five minutes on TCP; and, at `11739ab4`, state directories of `4fefa38b` and `564a5c32`.
Those two runs tripped the search for clear text, which in this copy also looks for grants. Their packets were not kept. Dials were captured later: each of three from `4fefa38b` showed the device's grants, and none of three from version 0.2 did. Clients without a cursor had up to 130 repeats after a kill, as is allowed.

### The freeze of wire 7

**No key, order, outcome or incarnation was wrong in 551,257 sends. But one split was late, and a kill cost a client five kept messages.**
The checkers are [the frozen one](#against-the-frozen-list) and extended copies, run by a model that had written none of the code. Every seed was fresh and ran once. Up to about 110 nodes shared four to eight cores, which were mostly full.

| code | checker, seed | sends | slowest split, heal | broken |
| --- | --- | --- | --- | --- |
| `71670903` | frozen, 63012 | 139,920 | 3.5 s, 5.9 s | none. One miss of `hold_ms` was excused by 1.8 s of lag |
| `71670903` | churn, kept, relays, metered sites, floods and proofs, 47625 | 77,828, and 7,294 in the kept group | 4.2 s, 3.9 s | **five kept messages**; P33 |
| `71670903` | promise 8 and the store: plain, 70 | 37,187 | 2.3 s, 4.2 s | none |
| `46ad9f51` | frozen, 8562 | 139,669 | **5.34 s**, 6.4 s | **P22**, on 2 sides of 286 |
| `46ad9f51` | frozen, 21861 | 140,329 | 4.1 s, 6.2 s | none |
| `e9cba66a` | frozen, three minutes at 500 ms, 81634 | 7,664 | 3.0 s, 4.4 s | none |
| `e9cba66a` | relays, 55820 | 8,660 | 0.8 s, 1.1 s | P33 |

Only the last two runs, and one of `./harrow demo`, had the last change to the protocol, `18242e7c`.

- **The late split** fell a second after every member had sent a burst, on uplinks of 128 kbit/s. The flooded group took 5.34 s, and a quiet one beside it 5.13 s. No wait for a core was recorded near it. The cause was not traced.
- **The five kept messages** were delivered within milliseconds of their node's SIGKILL. `follow` and `log` had them after the restart, but the client without a cursor never did. By the code, the store could commit a live message as read before the socket was written. Another 44 were repeated after a kill, as is allowed.
  The checker also wanted outcomes for two sends that it wrote after their nodes' kills.
- **P33** says that all traffic is UDP, and is older than relays. A search for a silent relay uses TCP (W8). The counted packets were not inspected.
- **Relays.** No payload, group name or grant was found in their memory or in the clear between sites. A member's memory had 9,034, 558 and 166. In the first run that control was not in the group that was searched for, which is why there was a second.
- **Metered sites** of three, cut or killed while idle, kept the deadlines, and 30 fades in a group changed nothing. One idle minute came to 7.8 MB a day at 60 ms, and 6.0 at 600 ms.
- **Floods** of four times a 1 Mbit/s uplink, from every member and with the root killed, broke nothing. Two nodes got SIGTERM with about 2,200 sends open, answered all, and exited within 1.6 s. Elsewhere one exit took 5.2 s, within the checker's allowance.
- **Proofs.** Beside 750 messages a second in other groups, all 450 deliveries of a quiet group were proved. Beside a flood of the uplink, 207 of 314 were, which O7 allows.

**Attacks on corroboration (G12).** Three were written from the code, and are `CorroborationTest`. Two let one member make a short list complete, since an attestation lasted for the node's run: hiding a device that came and went during a split, and listing the lost device as a visitor for one view.
The second worked only after the rule's author had repaired the test. Both are mended. The third, a witness that knows the device by a sighting alone, did not work even before.

**Changed tests.** Two older ones had become weaker with the admission limit: that a sender seals nothing once its oldest message is late, and that a second view in a row numbers little. The first hid 16 s of sealing behind a stall, which is mended. Both are back, the second for congested uplinks only, and with a bound of 10 messages in 2 s for 3 in 1 s.

**Changes to the lab that favour the new code** in a comparison with `564a5c32` or earlier:

- It asks for `status` without the groups after each view, which is less work for a real node.
- Its relays have no grants.
- `one-core.toml` has cheaper cold nodes and a dearer start, which no deadline counts. On a cold core, packets leave at a forecast time.
- A catch-up with a thinner site has a row of its own, which lowers the plain row.

### The second timing layer

**In ten runs, with 268,365 sends and 2.7 million deliveries, no key, order, outcome or incarnation was wrong. But priority, a split's deadline and the steadiness of a view were each broken.**
The layer was still being changed, so the table numbers four successive states of it. Every run had 12 nodes, no labels and `--mixed`, and lasted under three minutes.

```sh
shared="--nodes 12 --no-labels --mixed"
outside/check $shared --seed 205 --rate 200 --seconds 105 --only crash pause split one_way farewell storm               # faults
outside/check $shared --seed 206 --rate 40 --uplink 4 --seconds 75 --only overload_bulk overload_normal overload_split  # overload
outside/check $shared --seed 203 --rate 150 --rtt 600 --loss 3 --seconds 125 --only crash pause split one_way farewell storm bridged  # far
outside/check $shared --seed 204 --rate 200 --seconds 110 --only revoke bridged stall terminate storm                   # the rest
```

| state | run, seed | sends | slowest split, heal | violations |
| --- | --- | --- | --- | --- |
| 1 | faults, 201 | 35,720 | 1.5 s, 3.5 s | 0 |
| 1 | overload, 202 | 12,669 | 4.0 s, 3.3 s | 0, but it probed from only one client, and no probe was refused |
| 1 | far, 203 | 31,520 | 4.8 s, 9.0 s | 0 |
| 1 | the rest, 204 | 36,222 | 1.4 s, 4.1 s | 0, but for 2 objections of [a faulty rule](#rules-that-were-replaced) |
| 2 | faults, 201 | 35,850 | 1.6 s, 3.2 s | 0 |
| 2 | overload, 202 | 14,427 | 3.0 s, 4.3 s | **1 of `priority_goes_first`** |
| 3 | faults, 205 | 36,517 | 1.5 s, 3.7 s | **1 of `steady`** |
| 3 | overload, 206 | 14,589 | **5.55 s**, 3.1 s | **2 of `priority_goes_first`, 1 of `deadlines`, 1 of `steady`** |
| 4 | faults, 205 | 36,315 | 1.6 s, 3.2 s | 0 |
| 4 | overload, 206 | 14,536 | 2.9 s, 3.5 s | **3 of `priority_goes_first`** |
| 5 | faults, 205 | 36,558 | 1.6 s, 3.6 s | 0 |
| 5 | overload, 206 | 14,564 | 4.1 s, 3.7 s | 0 |

State 5 came after those ten runs, and is the layer as it was released, before the fixes that followed `823493d`. It lets no priority in while a higher one is held, and a site that is found late no longer asks for a view.
No cause was found for the late split. What follows describes states 1 to 4.

- **`normal` is refused before `bulk`.** Under a flood of `normal` sends, a client's `normal` probes were refused more often than its `bulk` ones: 67 against 38 of 75, at worst.
  In state 4 it happened 52 times that a `normal` probe was refused and the `bulk` one written just before it was delivered. `urgent` did go first: 15 of its 2,700 probes were refused.
  The third objection in state 4 is a median wait of 1.46 s against 1.36 s, which is at the edge of the rule's allowance.
- **A split under overload took 5.55 s.** One member of a side of four installed its view after 1.6 s. The other three, in two other sites, did so only once the cut had been lifted.
  On the other two sides the last member was 2.3 and 2.8 s behind the first. The deadlines are promised however much is offered, so these runs judge them, cap or no cap.
- **Two needless views.** Each had the same members as the one before, and the log gives its cause as `merge`. One came 14.8 s after a restart and 3.5 s after a pause of 470 ms.
  The other came with no fault at all, 13 s into a flood of another group. In both, a member had found its site only after the group's previous view; that this is the cause is a guess.
- State 4 had neither the late split nor a needless view. It ran once, and timing differs from run to run, so that does not show that they are gone.

**The machine does not explain these.** The runs went two at a time on six cores of a machine whose load was between 15 and 43. So the recorder notes how long each node's threads wait for a core,
and the checker prints that beside a missed deadline. Around the late split no thread waited 0.1 s between two looks, which are 0.6 s apart, and nor did any in the 13 s before either needless view.

The records also show two things that break no rule. **An overloaded group is shared unevenly:** of three clients that flooded alike, one had 89 to 100% of its sends carried and the others 8 to 24%, outside the splits.
And **`bulk` is refused on a network that is not full:** in seed 201, with no cap, 135 of 594 `bulk` sends with a `hold_ms` of 0 were told that the group was offered more than its network carries.

### The first timing layer

The runs at `e8de64d` and before were of the first timing layer, and rule numbers in this section are those of [protocol.md](../docs/protocol/README.md) at that commit.

**At `e8de64d` seventeen runs broke no rule. In the eighteenth, whose capped uplinks are outside the deadlines' conditions, a split took 5.09 s.**
Earlier code missed deadlines, put out readers and changed a view needlessly, as listed below. No run, at any commit, has found a wrong key, order, outcome or incarnation.

The first ten are the commands that had ever failed, the next caps the uplinks, and the last seven have seeds drawn at random.
Each seed ran once in each round, and since `b12b84e` on a machine of 8 cores of its own. The seeds over 1,000 were fresh when first run.

| seed, at `e8de64d` | `--rtt`, `--loss` | sends | deliveries | splits | slowest split, heal | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0, 1 | 151,369 | 2,288,736 | 46 | 1.1 s, 1.6 s | 0 |
| 6 | 600, 3 | 149,358 | 2,099,948 | 44 | 3.2 s, 5.5 s | 0 |
| 7 `--only split one_way storm --seconds 240` | 600, 3 | 131,054 | 1,610,490 | 107 | 3.4 s, 5.5 s | 0 |
| 8 `--only storm --seconds 220` | 200, 1 | 119,621 | 1,547,439 | 0 | none, 2.4 s | 0 |
| 10 `--only split one_way --seconds 220` | 300, 1 | 119,165 | 1,132,299 | 122 | 1.7 s, 2.6 s | 0 |
| 61 `--only hoard --seconds 1` | 80, 1 | 30,641 | 452,326 | 0 | none, 1.2 s | 0 |
| 62 `--only away --seconds 90` | 0, 1 | 51,094 | 854,829 | 0 | none, 1.1 s | 0 |
| 3004 `--rate 700` | 80, 1 | 301,986 | 4,518,036 | 52 | 1.1 s, 1.3 s | 0 |
| 5727 | 600, 3 | 152,578 | 1,854,612 | 55 | 3.8 s, 5.1 s | 0 |
| 1942 `--only split one_way storm bridged --seconds 240` | 600, 3 | 127,533 | 1,715,025 | 67 | 3.1 s, 5.4 s | 0 |
| 6801 `--uplink 3` | 80, 1 | 145,349 | 1,334,953 | 52 | 3.7 s, 6.4 s | 0 |
| 19559 | 80, 1 | 144,695 | 1,488,394 | 41 | 1.1 s, 1.4 s | 0 |
| 14430 `--nodes 20` | 150, 3 | 144,933 | 2,146,222 | 45 | 1.4 s, 1.6 s | 0 |
| 82225 `--only split one_way --seconds 220` | 300, 1 | 120,075 | 1,321,574 | 122 | 1.7 s, 2.1 s | 0 |
| 83954 | 600, 3 | 146,140 | 1,744,257 | 46 | 3.4 s, 5.2 s | 0 |
| 25442 `--only bridged --seconds 240` | 600, 3 | 128,987 | 2,031,271 | 16 | 2.8 s, 4.6 s | 0 |
| 98801 `--uplink 3` | 80, 1 | 143,133 | 1,311,004 | 59 | 2.9 s, 5.1 s | 0 |
| 70439 `--uplink 6` | 80, 1 | 148,183 | 1,561,931 | 47 | **5.09 s**, 4.1 s | **1, of `deadlines`**, which is not judged there |

**Capped uplinks.** It was settled beforehand that where the traffic overflows a cap, `deadlines`, `steady`, `leaves_end`, `stall_is_brief` and `hold_ms` are reported
and not judged. One copy of the payloads is about 2.6 Mbit/s on average, 4 to 5 in a burst, and up to 47 in a flood. So it overflows 3 Mbit/s often, and 6 only in floods.

`deadlines` objected once, in seed 70439, so that command exited with 1, and the record bears the rule out. A split at 175.05 s left n15 alone in `medics`. The other four had
their view within 1.2 s, and n15 had its new view of `all` at 1.4 s. But in `medics` it announced nothing until **5.09 s after the cut**. The record does not show why. That group was still
working off a flood of 13 to 20 Mbit/s that had ended 12 s before, and the cut fell in a burst that filled over half of an uplink. The recorder did not run late.

Thin uplinks cost much time, even where the deadlines are met. These runs have different seeds, and each ran once:

| seed | cap, Mbit/s | wait for `stable`: p50, p99 | `unknown` | `refused` |
| --- | --- | --- | --- | --- |
| 19559 | none | 0.2 s, 0.9 s | 3,325 | 2,380 |
| 70439 | 6 | 0.5 s, 12 s | 9,569 | 4,954 |
| 98801 | 3 | 1.2 s, 29 s | 11,979 | 11,877 |
| 6801 | 3 | 1.6 s, 31 s | 14,167 | 20,901 |

**Bridged cuts.** `steady` says only whether a side that such a cut leaves whole had one view after 10 s, so the table's heals do not show how near those came.
By the records, the runs at 600 ms held 17 lone ones. **The nearest took 9.4 s**, in seed 25442: `all` fell into views of 11 and 5, and their merged view was installed
between 8.2 s and 9.4 s after the cut. The next took 8.2 s. At `2124e6a` the slowest of 20 took 9.6 s, and at `a16b18c` the slowest of 31 took 7.8 s.

**Cuts of 500 ms.** These runs held 142, and `steady` objected to none, nor to the 128 at `2124e6a`. That does not show that seed 10's failure at `a16b18c` is gone, for it was one in 130.

**Honest devices in the log.** No rule reads the `unfinished_join` lines, so they were counted afterwards: 66, in eleven runs, with at most 18 in a run and 5 for one name.
Storms drew 58, and revocations 8. Most, 47, came within 5.5 s of the logging node's own leave; in the 10 s before each of the rest, a fault, a leave or a revocation
had parted the two nodes. None named a member of that node's latest view. No device was ever named as `unlisted`.

### Earlier runs

There were 114 with a result, of which 14 failed; 6801 and the objections of a faulty rule are not counted as failures. Up to `531c376` they shared a 32-core machine, whose load was between 35 and 270 up to `fbab5da`.

| commit | passed | failed |
| --- | --- | --- |
| before `592b5e0` | 2 | **1**: 109 violations, all the recorder's. It encoded the revocation wrongly |
| `592b5e0` | 3; 4, with 20 nodes | |
| `c5814c2` | 5 | **6**: a split of 5.4 s; 6 late refusals |
| `fb206dc` | | **7**: 11 of 99 splits late; 19 late refusals. **8**: 3 late refusals |
| `fbab5da` | 9 | **10**: 1 of 122 splits late, over 5.4 s |
| `c709a5e` | 6 | **7**: 2 of 99 splits late, over 5.4 s |
| `531c376` | 10, 4127 | **7**: 1 of 107 splits late, 5.3 s. **61**: six times a client that was reading was put out |
| `b12b84e` | 10, 61, 4817, 9253 | **7**: 1 of 107 splits late, 5.6 s |
| `b7292d7` | 10, 61, 3391, 8846 | **7**: 1 of 107 splits late, 6.3 s |
| `11ab415` | 6, 7, 10, 61, 4712, 5643, 6136, 6414, 7020, 9233, 9829; 3004, but for 3 objections of [a faulty rule](#rules-that-were-replaced) | **62**: in five pauses, 5 violations: twice a node put out a client that had read all it could |
| `62c3c3e` | 7, 10, 61, 62, 3004, 4095, 4766, 5589, 5770, 9290; 6, but for 1 objection of the same rule | **5727**: after a bridged cut, one view only at 12.1 s |
| `c999e9b` | 1, 6, 7, 8, 10, 61, 62, 1004, 1889, 3004, 3378, 5727, 9206, 9345 | |
| `7d71b15`, first round | not known | not known: the machines and records were lost before any result was reported |
| `7d71b15`, second round | 1, 6, 7, 8, 10, 61, 62, 3004, 4187, 5702, 5727, 5877, 7842; 6801, where `deadlines` reported a split of 5.14 s | **1942**: after a bridged cut, one view only at 10.07 s |
| `a16b18c` | 1, 6, 7, 8, 61, 62, 1942, 2898, 3004, 4784, 5727, 6155, 6631, 6801, 7961, 8535 | **10**: a cut of 500 ms changed a view |
| `2124e6a` | 1, 6, 7, 8, 10, 61, 62, 1942, 2019, 2686, 3004, 3870, 4875, 5727, 5932, 7131; 6801, where `deadlines` reported a split of 9.2 s | |

- **The late splits** had sides drawn without regard to sites.
- **The late refusals.** Of the 28 that came later than `hold_ms`, 7 fell while the recorder itself was starved. The other 21, up to 2.3 s late, came in the first 3 s
  of seeds 7 and 8, whose 32 nodes started together on a busy machine. Their cause is not known, and none has been seen since.
- **Seed 5727.** A cut left n14 with a link to n08 alone, so the nine members of `ops` were still one side. For 5 s two views stood apart, and the
  nine had one only after the cut was lifted. `c999e9b` changed how such sides merge (T6 to T8).
- **Seed 1942.** One half of `all` began its change of view 3.4 s after the cut. In the merge that followed, one site had to fetch some 400 messages of the old view,
  which cost 2.2 s. The recorder's lag was not the cause. `a16b18c` is the fix (T8, T9, V3), and **it makes the miss rarer without ending it**: by its author's
  figures, on the simulator and under heavier traffic than the recorder's, bridged cuts that take over 10 s went from 27 of 2,000 to 4.
  Those figures are for `a16b18c`. Since then `ddcb12d` has taken back its change to V3, and `f8b3feb` has narrowed T9.
- **Seed 10 at `a16b18c`.** A cut of 500 ms fell on 87 of the 120 links of `all`. Within 1.8 s all 16 had a new view of the same members, whose cause the log gives as
  `retry`. It cost 226 `unknown` outcomes and 12 refusals. The rule, `steady`, was right, and the recorder did not run late. `2124e6a` is the fix (V12), and
  **it too makes the miss rarer without ending it**: by its author's figures, needless views after fades of 510 to 550 ms went from 27 to 7, in 500 simulated runs
  of 22 fades each. That it mends the very cause of seed 10's failure is inferred, and not shown.
- **Seed 6801.** At `7d71b15`, `a16b18c` and `2124e6a` its slowest split took 5.14 s, 4.5 s and 9.2 s, and 23,223, 24,143 and 25,526 sends ended `unknown`. In the split of 9.2 s, six of a side's
  seven members announced `rekeying` only after 4.4 s, and five of them never installed its first view. The rules for thin uplinks (L18, O10) have changed since.

### Runs for diagnosis

The author of the fixes also ran the recorder, and these are that author's figures. Eighteen runs were on builds with a trace, at 600 ms and 3%: seed 7, and
`--only one_way split` with seeds 114 to 119. On the code of `b7292d7`, 8 of 10 missed a split; after [the fixes](cuts-through-sites.md), 0 of 8 did.
`away` with seeds 62 to 64 passed on the code of `62c3c3e`. So seeds 7, 10, 62, 1942 and 5727 were fixed against, and the fresh seeds are the better evidence.

### Rules that were replaced

**`sites_are_found`** first asked a revoked device to name the same site as its neighbours, with which it may have no link. It now passes over that device from its revocation on.
Seed 204's record was judged again, and only those two objections went. Someone else judged two records by both rules, and found that it skips only a revoked device's own answers, including the harmless check of its label. The next two are older.

- **`leaves_end`**, in `bf26564`. Only the last of a node's clients to leave [can hear `confirmed: true`](../docs/operations.md#clients), and the rule took that to be
  the last to write its request. But nothing orders two connections. In seeds 3004 and 6 the requests were written within 0.1 ms, and another
  of those clients heard it. Now exactly one of the leaves that are open together must be confirmed.
- **`away_is_not_slow`**, in `e10aca5`. It passed over a pause that shared its timestamp with the read, as one of the five in seed 62 did. Now it judges those too.

No run was repeated for either. The same records were judged again: all twelve from `62c3c3e` and seed 3004's from `11ab415` by the first
change, and both of seed 62's by the second. Only the four objections of `leaves_end` went, and none was added.

Someone who wrote neither change has checked both, against the documents and seed 3004's record, and found the old rules wrong and the new ones as strict.
All that `leaves_end` now lets pass is a confirmation to another client, whose leave was still open and at most 1 s older. It now refuses two
confirmations. `away_is_not_slow` only gained cases.

Two additions, `names_have_causes` (`7fdecbd`) and `--uplink` (`aa44657`), were also reviewed from outside, and found sound.

## Against the frozen list

The list that was frozen at `823493d` has 53 promises, P1 to P53, whose titles are at the end of this page. A second checker, which is kept outside this
repository, judges P1 to P37. Every node is a process in a network namespace of its own, and all that clients send and get is recorded while nodes are killed, paused,
cut off and restarted under load. Every seed was drawn afresh. All runs are listed, and each had four to ten cores of a machine that was shared.

**None of the full runs showed a wrong key, order, delivery, transitional set or outcome (P1 to P19). But the earlier ones broke other promises.**

| commit | seed | sends | broken, and by which bug |
| --- | --- | --- | --- |
| `823493d` | 21840 | 130,711 | P23 (B61), P26 (B3, B43), P34 (B56, B59), P35 (B60) |
| `331d9ff` | 1130 | 130,495 | P20 (B67), P23 (B61), P26 (B3, B43), P34 (B56, B59), P35 (B60) |
| `e87673b` | 95167 | 130,784 | P20 (B67), P23 (B61), P34 (B59), P35 (B60) |
| `823493d` | 75233 | about 131,000 | P20, P23, P26, P34, P35 |
| `50cfbe4` | 77089 | about 131,000 | P20 (B67), P23 (B61), P34 (B59), P35 (B60) |
| `6fb63ea` | 11987 | 130,629 | P23 (B61) |
| `6fb63ea` | 23127 | 130,009 | P23 (B61) |
| `9671f14` | 46632 | 129,524 | P23 (B61) |
| `9671f14` | 89421 | 130,486 | P23 (B61) |
| `36a12d7` | 5976 | 129,325 | none. One heal of 10.44 s was not judged, since the machine lagged by 1.9 s |
| `270cd0f` | 4548 | 131,152 | P21 (B170) |
| `264e676` | 8653 | 132,127 | none |
| `264e676` | 11381 | 130,138 | none |
| `7d95fc1` | 32580 | 131,258 | none |
| `5f5588e` | 32727 | 129,820 | P22: two splits of 261 took 5.2 and 5.3 s, at 500 ms (B75). Its first minute held in five repeats at `1896387` |
| `bc8af65` | 14874 | not noted | none |
| `bc8af65` | 20804 | stopped after 5 minutes, since another run had been started on its cores | none in what was recorded. One miss each of P17 and P30 was excused for the machine's lag |
| `d7e6c14` | 88393 | not noted | none |
| `139d170` | 33063 | 130,283 | none. The slowest split took 4.95 s, and the slowest heal 5.5 s |
| `139d170` | 34495 | 131,633 | none. 3.5 s and 4.6 s |
| `139d170` | 95513 | 130,288 | none. 4.5 s and 5.6 s |

Since `139d170` only the documents have changed, and what `status` lists (B254). The last three runs did not exercise P36.

A copy of it was extended with wrong clocks, an attacker on the wire, reordered and doubled packets, delay on a local network, 48 nodes, half-closed clients,
`--group`, the bridge, the library, the commands, full disks, and the bursts and faults behind the known bugs. The sends of the bridge, the library and the commands are not counted.

| commit | seed | what was played | sends | broken, and by which bug |
| --- | --- | --- | --- | --- |
| `823493d` | 8496 | programs and operators | not counted | P45 (B4), P47 (B31), P49, P50 (B6), P51 (B15), P52 (B13). One more objection, to the bound on clients, was the checker's mistake |
| `823493d` | 4235 | the first seven added networks | 19,399 | P25 (B94), P45 (B4), P47 (B31), P49, P50 (B6), P51 (B15), P52 (B13) |
| `823493d` | 93072 | 48 nodes | 2,599 | none |
| `823493d` | 22012, 28901, 62006 | large messages on 128 kbit/s | 142, 105, 116 | P25 in all three, and P21 in the first (B94) |
| `823493d` | 96833 | a burst from afar, loss on a fast link, SIGTERM | 2,329 | P21 (B24), P29 (B5) |
| `331d9ff` | 34110, 88280 | large messages, with a queue of 250 ms | 117, 83 | P37 in both: nothing was stable for 17 s, which is about what the copies take on that uplink |
| `7446bb9` | 7899 | all ten added networks | 24,477 | P23 (B54), P25 (B94), P47 (B31), P49 |
| `6fb63ea` | 29576 | all ten added networks | 19,313 | P25 (B94), P26 (B140), P49. The attack on the wire was not judged: the checker stopped there, since most of its packets are now counted as stray (B77) |
| `6fb63ea` | 29576 | the three episodes that this had skipped | 2,262 | none |
| `9671f14` | 86933, 72530 | all, with a search of the nodes' memory and a hostile device | 27,962, 27,812 | P16 (B139), P21 (B91), P23 (B104, B159), P25 (B87, B91, B94), P26 (B140), P44 (B49), P49, P50 (B132), P52 (B129), and in the second P30 (B111) |
| `9671f14` | 60624, 91404 | 200 nodes under light load | 86, 65 | none. The first view was not judged, since the cores were starved |
| `36a12d7` | 50383 | all | 27,979 | P21 and P25 (B94), P23 (B104), P26 (B140), P44 (B49), P49 |
| `36a12d7` | 51880, 20739, 24820 | 150 groups at each of two nodes | 0 | P23 (B159) in all. It held in three runs at `823493d` |
| `36a12d7` | 86744, 34398, 82549 | one large message | 84, 81, 81 | P21 (B94) in all |
| `264e676` | 61523 | all but the hostile device | not counted | P23 (B104), P37 (B94), P49. P50 once, and not in 24 repeats: probably the episode's own race |
| `264e676` | 19215 | 38 scripts that had shown bugs | not counted | P52 (B154) |
| `264e676` | 99449, 38827, 92863 | hostile devices, liars, newcomers | not counted | P11 (B51), P23 (B50, B135), P44 (B49), P52 (B154) |
| `264e676` | 33977, 74191 | the loads and networks of the known issues | not counted | P10 (B68), P21 (B87, B94), P22 (B71), P23 (B50, B61, B71, B104), P25 (B87), P30 (B111), P36, P37 (B94), P52 (B203) |
| `264e676` | 88303, 28893 | a starved node; an hour with one key | not counted | none. The key was renewed after 50 minutes |
| `bc8af65` | 3366 | 61 scripts and six networks behind B171 to B216 | not counted | P21 (B94), P22 (B176, B193), P24 (B235), P50 (B185, B188, B215), P52 (B154, B236) |
| `1896387` | 7688, 39149, 72266, 36641 | all the rest, with hostile devices and the bridge | not counted | P10 (B68), P11 (B51), P21 and P25 (B87, B94), P22 (B62), P23 (B61, B104, B135), P24 (B235), P44 (B49), P49, P50 (B239), P52 (B154, B236) |
| `d7e6c14` | 60110, 85168 | the bridge, and three scripts | not counted | P52 (B154, mended since) |

**One bug was new (B94).** With no fault, one message of 64 KiB on an uplink of 128 kbit/s that queues 2 s can split a calm group for some seconds. Three at once did so in five runs of five.
Violations were matched to bugs by their triggers and symptoms, and were not traced. The episodes that aim at B1, B2, B17, B21, B22 and B23 did not show them
even at `823493d`, so these runs say nothing of their fixes.

### What shows P38 to P53

The project's tests in the last column were not run or examined for this table.

| promise | on real processes, in these runs | elsewhere |
| --- | --- | --- |
| P38, only members compute the key | In part, with P39 and P40: a search of the nodes' memory found the keys of their present views, and none of an ended or foreign one. | [the attacker](../docs/attacker.md) |
| P39, the view's key, and no nonce twice | Only the search in the row above. Nothing on nonces. | the attacker |
| P40, erasure | That search, and that no state directory or log holds a device's key file. Nothing on an hour's limit. | `ErasureTest`, [the soak](results/soak.md) |
| P41, the network's owner | In part: replayed, reflected, cut, altered and readdressed packets changed no view, broke no other promise and kept no dead node listed. Nothing on an enrolled attacker. | `IntrusionTest`, `FloodIT` |
| P42, a hostile member | In part: a member's randomly damaged frames crashed nobody and disturbed no other group. B37 to B41 broke it at `823493d`. | [fuzzing](../docs/fuzzing.md), `ExhaustionTest` |
| P43, signed groups | A member's lie under another's name passed in unsigned groups, and failed in signed ones. | `ImpersonationTest` |
| P44, unlisted devices are named | A device that never finished joining was named in the log, in `status` and by the metric. It held the group up (B49). | `UnlistedTest`, `UnlistedIT` |
| P45, reissue and disks | A reissued name got in, and the old credential did not. A full disk broke it at `823493d`, and not at `7446bb9`. | `NamesakeTest` |
| P46, clocks | Held, with wall clocks up to 28 years wrong that jumped in calm and during a split. | `RevocationIT` |
| P47, bounds | In part: the socket's mode, 256 clients, a long `ref` and idle connections to the metrics held. Long field names killed the node (B31) up to `7446bb9`, and not in later runs. | `ScarcityIT` |
| P48, sites and narrow paths | Six nodes named their two sites rightly. Every full run narrows a path. | `NarrowPathTest` |
| P49, `--relay` | **Broken:** there is no such option. | nothing |
| P50, MQTT | In part, with 3.1.1: no acknowledged message was missed through a split and a pause. An old retained value won at `823493d`, and not at `7446bb9`. | `RetainedTest`, `BridgeFaultsIT` |
| P51, the Java library | Every future completed, and no repeat was let through. It did not rejoin after SIGTERM at `823493d`, and did at `7446bb9`. | `ClientTest` |
| P52, the commands | In part: nine cases of `pub`, `sub` and `netcheck`. One failed at `823493d`, and none at `7446bb9`. | `WalkThroughIT`, `CommandsIT` |
| P53, hundreds of members, and speed | In part: 200 nodes under light load. Speed was not judged. | [runs on many machines](past-scale.md), on earlier code |

## The numbers of the frozen list

- P1: One key
- P2: Every view has a fresh key, and its id is never used again
- P3: The key is made from a fresh secret of every member
- P4: Only members
- P5: A message is delivered only in the view that it was sent in
- P6: One order, without gaps
- P7: A message arrives at most once, unchanged
- P8: One client's messages to a group keep their order within a priority
- P9: Members that move together delivered the same
- P10: Every send ends in exactly one outcome
- P11: Stable is saved
- P12: After `partial`, the same holds for every member that is not `missing`
- P13: After `unknown`, nobody who moved with the sender delivers it
- P14: A `refused` message never left its node
- P15: Sends during a rekey are held or refused
- P16: Nothing is sent under a key that a departed member holds
- P17: A send is held for no longer than its `hold_ms`
- P18: A send goes out only in a view of at least `min_members`
- P19: A send that names a `view` goes out in that view or is refused
- P20: A higher priority overtakes a lower one, and is the last to be refused
- P21: In a calm group, a plain send becomes `stable`
- P22: Within 5 s of a split, every side has its own key
- P23: Within 10 s of a heal, join, resume or restart, a side has one key
- P24: A cut or pause of 500 ms changes nothing
- P25: A calm group keeps its view
- P26: Within 5 s of a revocation reaching a side, that side has a key without the device
- P27: Restart is new
- P28: A leave ends within 5 s
- P29: A client that stops reading gets all that was buffered and then `left` with `slow`
- P30: No fault makes a node crash, hang up on a client or end a membership unasked
- P31: The socket keeps its manners
- P32: No message is in the clear on the wire, in the state directory or in the log
- P33: All traffic is UDP from the listening port, with at most 1,452 bytes of payload
- P34: One peer's address is enough, and no node is a server
- P35: A change of address counts as a heal
- P36: On a local network, `--peer` may be left out
- P37: What the network cannot carry is refused
- P38: Only a view's members can compute its key
- P39: Each message is sealed under its view's key, and no nonce recurs
- P40: Old keys and secrets are erased
- P41: Whoever owns the network cannot read, forge or replay
- P42: Nothing that a member sends may crash another, or disturb a group that it was not granted
- P43: In a signed group, no member can send under another's name
- P44: A granted device that troubles a group without being listed is named
- P45: A revoked name can be issued again
- P46: No clock need be right
- P47: Memory and queues are bounded
- P48: Nodes find their own site, and paths of 576 bytes work
- P49: `harrow node --relay`, and sites behind NAT
- P50: The MQTT bridge
- P51: The Java library
- P52: The commands do what the README shows
- P53: All this holds for hundreds of members, at the speeds that R gives

A fifth model-run check, on the native program of `a90f92ce`, had 170,842 sends and 60 kills. Neither judge found a violation.
A peer that knew of a revocation was also paused on purpose. From about 1.2 s the revoked device got in and read up to six messages, at 4 of 8 nodes, against 3 of 8 at `40e7adce`. That is the limit B140.
