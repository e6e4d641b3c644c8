# B67: under a flood of normal sends, most urgent ones are refused

**How it showed.** Four nodes on 2 Mbit/s, three of them flooding: 150 of 240 urgent sends were refused, and the slowest took 14 s. Equal senders got very unequal shares. And a client whose urgent sends were refused as too many had its normal and bulk ones taken.

**Cause.** A node seals up to 1 MiB of normal messages before any has been found late, and all its messages had one counter, so an urgent one could not pass those (O2). The sequencer served whoever came first, which favoured those near it. The bound on held sends was for each priority apart.

**Fix.** Each member has a lane for each priority, with a counter of its own, and the lanes of one priority take turns at the sequencer. Urgent messages have room of their own in every queue. A client's held sends count against all lower priorities too.
*Cost:* an entry names its lane, and `Submit` no longer a priority (wire version 4). In a signed group a sender's credential goes once for each priority that it uses.

An earlier fix, slow start for normal sends (ccff161), was undone: a client that sent 200 short messages and hung up had 9 delivered. This one holds nothing back.

**Test.** `UrgentFirstTest`, `SequencerTest` and the scenario `urgent-under-flood`, whose urgent p99 is now about 2 s and passes ten draws of ten. The last case of `UrgentFirstTest` guards against what the first try broke.

**Found by** the promise check.
