# One checker for real nodes

## The problem

A model tester wrote a second recorder and judge, which found five bugs that `outside/check` could not see. That one sent no token, key or brief message, named no consumer, and never looked at a kept message's gap. Two checkers would drift apart, and the second was not in the repository.

## What was taken over

Its ideas, written anew as twelve new rules: `keys_replace`, and those in `followers.py`, `consumers.py`, `tokens.py` and `expiry.py`. Each fails on a planted fault, and `planted_orders.py` also has the like edits that the promises allow.

| the second judge | here | why |
| --- | --- | --- |
| An `ack` counts if its node lived on for 4 s | It counts once the node has answered a later `status` | The tests' tour may use no clock. |
| Cursors are compared by the number in them | By their places in what the node's follower was told | A cursor is opaque. |
| After one `out_of_reach`, that author's order was excused for good | The gap must come after the message was sent, and before the later one is told | That is one way in which a planted swap could pass it. |
| `unordered` excused anything | Only after a lost disk, the author's or the reader's | The manual gives no other cause. |

Not taken over: files, visitors, resignations and a revoked author among the kept messages, values' conflicts, and a will's place among its client's sends. [The store's hunt](hunt.md) has most of those, on simulated nodes.

A second reader found that the merge had eased older rules. A `log` could list a message twice, and a send that got no `saved` could stand anywhere in it. Both are judged again, and have planted faults. So is a plain `join`, which no program made any more: each node now has a listener.

## New faults

`full_uplinks` narrows every uplink to 4 Mbit/s and floods it through a split and a crash. `faulty_disks` fills one disk, fails the syncs of a second and hangs those of a third, and then overwrites 64 bytes of a fourth. `wrong_clocks` sets three wall clocks off by up to 400 days, at a start and again while they run. A run ends with three calm minutes, and the report says how long into them the last kept message came.

A wrong guess: that a node mends any damage by itself. Three overwrites left a store that asked to be moved away, as the manual says it may, and 1,528 violations followed from that. The episode now replaces a disk whose node asks for it.

The tests play none of those three, and no brief messages. They need a clock and minutes, so a busy machine could fail them.

## Runs

Each had twelve nodes on three busy cores. The rules found no bug.

| run | result |
| --- | --- |
| Seed 28302, native, at a7c5580a: 230 s of storms, crashes and the three new faults, and 20,011 sends | No rule was broken. The last kept message came 2 s into the calm. |
| Seed 28303, native, after the store's later mends: 240 s of the same, and 25,503 sends | No rule was broken. |
| The tests' tour, thirteen times native and five times on the JVM | No rule was broken. |
