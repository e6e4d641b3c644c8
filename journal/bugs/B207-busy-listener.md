# B207: a node's acknowledgements keep its own sends from going out

**How it showed.** A node with a way out of 128 kbit/s listened to 100 busy groups. Its first `urgent` send waited over a minute, and most were refused.

**Cause.** [B191](B191-urgent-burst.md)'s fix put notes ahead of queued messages, at every packet. Once they came faster than they could leave, stale ones piled up, and nothing under them was reached.

**Fix.** Notes stay where later ones replace them until the last have left, and as many bytes of messages. On a congested uplink they take half of the rate at most (L5). In the tester's script all 57 urgent sends are now `stable` within 0.7 s.
*Cost:* where acknowledgements alone would fill an uplink, they come half as often.

**Test.** `BusyListenerTest`.

**Found by** a tester.
