# B2771: a TAK client keeps a marker that went while its server was down

**Found by** the model tester of the operator's tools.

**How it showed.** While a site's server was down, a revocation voided a thief's marker, or a heal brought a deletion from a server that had never seen the marker. The returning phone got no deletion, and showed the marker for its year.

**Cause.** A restarted server learns from a clearing's expiry how long a client may still show the marker. Neither of those clearings said that.

**Fix.** A marker that lost to a change whose author had not seen it is a conflict in the store, and the server now takes the time from that. A revocation's clearing counts for the longest life of a marker.

**Cost.** Every new connection is given a deletion for each marker that a revocation has cleared.

**Test.** `MirrorTest.aRestartedServerDeletesAMarkerThatLostToADeletionWhoseSenderHadNotSeenIt` and the one after it.
