# B2375: a feed's markers held TAK chat up on a thin link

**How it showed.** A feed sent thousands of markers behind 128 kbit/s. Another client's chat took 40 to 45 s to reach the other site, and its marker had not come after 70 s.

**Cause.** The server is one client of its node, which queues each put's live message, up to 7/8 MiB, ahead of that client's later ones.

**Fix.** One client's live messages may queue up to 32 KiB. The rest go as bulk if there is room at once, and otherwise by the exchange. Chat and the other marker then took 5 to 9 s, in three runs. An alert took 5 to 9 s too, against 1 to 8 s before.
A hold of 0 alone did not do, since the group admitted large markers for 30 s ahead. A program that only listens to live values may now miss more of a feed's burst, and should watch.

**Test.** `FeedTest.aFeedsLiveMessagesDoNotQueueAheadOfOthers`.

**Found by** the model that mended TAK, in a trial of its own.
