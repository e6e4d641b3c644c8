# B199: two kinds of burst are cut short

**How it showed.** A client that was also subscribed wrote 2,000 QoS 0 publications and closed. About 70 arrived, and its will fired. And of 600 lines of 10 kB, `harrow pub` had 365 refused, and said so.

**Cause.** By reading: a failed write closes the bridge's socket with the rest unread, and the library's window counts sends, not bytes.

**Fix.** None was tried.

**Test.** None.

**Found by.** A tester.
