# B2554: a large keyed backlog was told as out of reach, beside its author

**Found by** a model tester of the fixes.

**How it showed.** While a device was off, an author sent 10,000 messages over 8,000 keys, half of them brief. The device returned and got all that still stood. It was also told `out_of_reach`, and its `log` went on saying so.

**Cause.** A reply named only the highest 2,048 ranges that were replaced. And once `Replaced` had folded its lowest expiries together, the replaced numbers between them were named as nothing.

**Fix.** `EndedWord` names all that has ended from the lowest number on, and the reply stops in that feed where the word no longer fits. The next ask goes on from there. What has ended within the fold counts as expired.

**Cost.** A device that lacks only a replaced message from within the fold gets a needless `expired`. It must have gone without word of it through a thousand further stretches of expiries. That reason is untrue, so it is [an open defect](../../docs/defects.md#kept-messages-are-lost-repeated-or-out-of-order).

**Test.** `KeyedBacklogTest.howeverLargeTheBacklog`, and the one after it with 40,000. `oneThatLacksOnlyAReplacedMessageFromThereGetsNoGap` is expected to fail.
