# What gave way under load

*Partly superseded by [the second timing layer](timing-layer.md), which replaced the links, the mending of trees, spreading and admission. The rule numbers below are those of ebea54a and before.*

**The problem.** At five times its load `relief-300` missed 10,000 to 130,000 messages and did not recover, and the checker twice reported a stable message undelivered.

**The violations were the lab's.** In a repeat, those who lacked the message were exactly the nodes numbered below the sender, and the outcome was dated after the
run's end. The lab closed the nodes' records one after another while its readers went on. It now stops taking outcomes everywhere first.

**The misses were a window.** The same run showed 8 million sends refused and sent again, on nodes that were not much busier than at load 1. A sender had an equal share of 4 MB
unconfirmed, 32 kB in a large group. The busiest sender of the busiest group needs about 60.

**Options.** A larger share for all lets 300 senders overflow the sequencer, and each overflow costs a sender 8 s. Instead the share now bounds only what is not yet numbered,
and a sender may add as much as it has numbered and unconfirmed, while the whole view has less than 1 MB of that. Only the second was built.

**Result.** At load 5, seed 501, every message was confirmed, with a wait p99 of 2.7 s. That run also had [the span](span.md) and [the drill](warm-start.md), and another
machine, so the window's own part is not measured. [past-performance.md](past-performance.md#capacity) has the rest.
