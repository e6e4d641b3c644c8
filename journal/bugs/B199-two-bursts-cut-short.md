# B199: two kinds of burst are cut short

**How it showed.** A client that was also subscribed wrote 2,000 QoS 0 publications and closed. About 70 arrived, and its will fired. And of 600 lines of 10 kB, `harrow pub` had 365 refused, and said so.

**Cause.** A failed write closed the bridge's socket with the rest unread, and the library's window counted sends, not bytes.

**Fix.** Once a client has published at QoS 0, a failed write ends only the writing, and what has come is read to its end. The bridge also reads further ahead (B185), since a client's own kernel discards what it has not sent when it closes so.
The library's `send` waits for `Room` in bytes too. It can now block where it was refused, and has at most 768 KiB a round trip open in a group.

**Test.** `AbruptCloseTest` and `ClientTest.largeSendsFillTheWindowByTheirBytes`. No line is now refused, and about 1,600 of the 2,000 arrive.

**Still open.** The rest, and the DISCONNECT, never leave the client: 128 kB were still unsent when it closed, and TCP discards those once anything comes to a closed socket. No server can read them, so the will still fires there.
No fix is possible at the bridge. The bytes are destroyed in the client's own kernel, and the bridge must send a subscriber its messages. It could only read sooner, and a larger burst or a slower network undoes that.
`AbruptCloseTest.andSoIsWhatHadNotLeftTheClient` is expected to fail.

**Found by.** A tester.
