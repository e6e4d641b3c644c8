# B176: the sequencer runs a megabyte ahead of a thin site

**How it showed.** During a split one side streamed 1 MB/s of `bulk`. After the heal a site on 256 kbit/s was a megabyte behind. The next crash took 17 s to settle, the site was put out, and it never got an urgent message. The same happened when a fast link fell to that rate under the stream.

**Cause.** A new view began at the pace of the old, whoever had joined. And the sequencer went on numbering for a child whose link was full, as long as its own uplink had room.

**Fix.** A view with newcomers learns its pace afresh. The sequencer numbers no more than 24 KiB beyond what the link to a far child takes, unless that child was keeping up when it fell silent (O8).
After a heal, the tester's script now has its key in 1.2 s, and the urgent send is `stable` in 0.5 s.
*Cost:* after a merge or a join, a fast stream takes a few round trips to regain its pace.

**Still open** when a link falls under the stream. What was in flight before the link showed it is numbered already: 340 kB in the script, where it was 930, and the key still took 10.9 s. A thin link further down the tree is not seen at all.

**Test.** `OutrunSiteTest`, whose last case is expected to fail.

**Found by** a tester.
