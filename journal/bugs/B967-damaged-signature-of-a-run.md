# B967: a damaged message keeps those before it from being passed on (open)

**How it showed.** The only holder of some messages had one damaged record. It told its own clients the others, but gave nobody those just before it.

**Cause.** Up to 8 KiB of fetched messages share the last one's signature (H4), which was in that record.

**Fix.** None. Nobody may take a message without its proof. A signature for each would add 64 bytes and a check to every fetched message, and two copies on the disk were not built. Any other holder mends it.

**Test.** `KeptDiskTest.aDamagedMessageTakesNoOthersWithIt`, which is expected to fail.

**Found by.** The store's hunt, seed 5106.
