# B176: the sequencer runs a megabyte ahead of a thin site

**How it showed.** During a split one side streamed 1 MB/s of `bulk`. After the heal a site on 256 kbit/s was a megabyte behind. The next crash took 17 s to settle, the site was put out, and it never got an urgent message. The same happened when a fast link fell to that rate under the stream.

**Cause.** A new view began at the pace of the old, whoever had joined. And the sequencer went on numbering for a child whose link was full, as long as its own uplink had room.

**Fix.** A view with newcomers learns its pace afresh. The sequencer numbers no more than 24 KiB beyond what the link to a far child takes, unless that child was keeping up when it fell silent (O8).
After a heal, the tester's script now has its key in 1.2 s, and the urgent send is `stable` in 0.5 s.
*Cost:* after a merge or a join, a fast stream takes a few round trips to regain its pace.

When a link fell under the stream, some 400 kB were numbered before it showed as full. The numbering now stops as soon as the receipts for a fast stream are overdue, and the site lacks under 160 kB. In the tester's script the key took 1.6 s, not 10.9.
*Cost:* a fade or a burst of jitter on one child's link pauses a stream that has over 64 KiB in flight there.

**Still open** for a thin link further down the tree, which the sequencer does not see: the site lacks a megabyte. A relay would have to pass the sign up, and what is numbered meanwhile is a round trip more.

**Test.** `OutrunSiteTest`, whose last case is expected to fail.

**Found by** a tester.
