# B964: acknowledgements were lost in a stop

**How it showed.** A disk that was full as its node began to stop had room before it had stopped. An acknowledged message came again.

**Cause.** The last try was at the beginning of the stop.

**Fix.** There is another when the node has left the group.

**Test.** `HuntTest`, with that seed.

**Found by.** The store's hunt, seed 3763.
