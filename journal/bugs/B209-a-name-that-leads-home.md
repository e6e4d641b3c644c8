# B209: a name that once resolves to this machine is never looked up again

**How it showed.** A `--peer` name first resolved to the node's own address, as a stale dynamic record might, and then to the peer's. After 60 s the two had no common view.

**Cause.** [B182](B182-own-address-among-peers.md)'s fix counted the node's own address as a peer that had been reached, and such a name is not looked up again.

**Fix.** It counts as unreached. *Cost:* a node whose own name is in its list of peers looks that up every 5 s.

**Test.** `LifecycleIT.aNameThatLeadsToItselfIsLookedUpAgain`. The tester's case now has one view 1.5 s after the name has moved.

**Found by** a tester.
