# B914: a will that a full disk had refused was lost, or went over a later connection

**Found by** the tester of clients and connectors, a model.

**How it showed.** A pump connected while the disk was full. Its retained will was refused in turn. Or, with room again, it overwrote what the pump had since said at another bridge.

**Cause.** The bridge held such a will, and published it as a plain put.

**Fix.** With `even_unsaved` the node holds the claim in memory under its first stamp, so the node's rules for wills hold. If the node cannot even do that, the bridge tries its own publication until it is taken.

**Test.** `FailingDiskTest.aClaimThatMayBeUnsavedHasItsWillFiredAndLaterStored`, `WillsTest.andTriesAgainIfThatIsRefusedToo`.
