# B2215: an author whose store was removed says that it has sent nothing earlier

**Found by** the store's hunt with `--busy`, in seed 1584.

**How it showed.** An author's store was removed while one of its messages was still on its way. A later one was told first, with no gap.

**Cause.** The author still counted as caught up, and listed its empty disk.

**Fix.** It catches up anew, and lists nothing while a message that its disk has lost may yet go out.

**Test.** `BarrierTest.anAuthorWhoseStoreWasRemovedVouchesForNothing`.
