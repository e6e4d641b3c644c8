# B2744: under churn, a file never crossed a full uplink

**Found by** the store's hunt (`--busy` 70, 134, 199, 22040199 and 26100130), and traced by a model, which counted the exchange's bytes by topic.

**How it showed.** With a new view every 1.5 s on uplinks that messages filled, files and receipts stood still for over seven minutes.

**Cause.** In seed 70 one holder sent its neighbour 115 kB of a file in 18 minutes, and none of it was of use. A piece came every 5 to 10 s, an ask was given up after 10 s of silence, and each short reply reset the doubled patience. So no part of 16 pieces was ever finished.
Pieces were that rare because each view cost the least share three needless things:

1. A device that is no recipient of a feed compared it by its messages, and its neighbour by its extent. So every offer differed, and brought an ask that listed all feeds.
2. A holder asked a neighbour that still lacked files for its files, at every offer: 606 times.
3. Each change of neighbours undid the back-off of the polls for receipts. There were 8 a second, and seven of eight answers never left their queues.

**Fix.** `Patience` follows the silences that it has measured. Both ends compare such a feed by its extent. The same fingerprint of files is compared once in 30 s, and changes of neighbours hurry the polls ever more seldom. With the first alone, seed 70 still failed.
The failed asks had also been what made files take turns, so one reply then held a link for an hour. A file's turn now ends with the first part after 30 s.

**Cost.** After a slow spell, a lost ask is repeated later, within the same bounds of 40 and 160 s. Under churn a receipt can come up to 30 s later.

**What is open** (`--busy` 22040262). One member refills five others and a van with 230 files, from a share of 2 kB a second. It polls for each file that has no receipt, and sent 208,000 polls in an hour, of which 23,500 left their queues and 350 were answered, since the rest were for forgotten views by then. Those and the offers take most of the share. The polls need one bound for all feeds.

**Test.** `FullLinkTest`, which has each of these. `howeverManyFilesAwaitTheirReceipts` is expected to fail.
