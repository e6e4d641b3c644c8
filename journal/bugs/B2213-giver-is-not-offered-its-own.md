# B2213: a node that loses its disk during its own reply never gets that back

**Found by** the store's hunt with `--busy`, in seed 1020.

**How it showed.** An author's store was removed while a slow link carried its file to one member. The author and a third member never got the file.

**Cause.** The author compared with that member at once, before the file had arrived. A gain was offered only to the *other* neighbours.

**Fix.** When a pull that has brought something ends, its giver is offered the result too, at the cost of one offer.

**Test.** `BarrierTest.aGiverThatLosesItsDiskDuringItsReplyGetsItBack`.
