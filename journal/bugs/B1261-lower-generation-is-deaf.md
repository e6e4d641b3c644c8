# B1261: a device under a lower generation gets no kept messages

**Found by** a tester of the operator's tools, a model.

**How it shows.** A copy of the authority issues ben again, and later the original does. Or ben's earlier credentials are put back, as the node's warning of an unopened store advised. Ben is then in the view, but named as missing. It gets nothing that was kept while it was off, and no gap.

**Cause.** Members owe a name's messages to the highest generation that they have met, so that an earlier credential cannot stand in for the device. The original counts on from its own ledger, while a copy goes by its clock.

**Fix.** [One key for a name](../one-key-for-a-name.md). Credentials of one key count as one device, whichever is the higher. The lower of two keys is refused, and its status says so.

**Test.** `WideningTest`, and `ReissueTest.anEarlierKeyThatIsPutBackIsRefusedAndSaysSo` in `security`.
