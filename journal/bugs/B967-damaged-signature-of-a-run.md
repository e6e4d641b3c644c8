# B967: a damaged message kept those before it from being passed on

**How it showed.** The only holder of some messages had one damaged record. It told its own clients the others, but gave nobody those just before it.

**Cause.** Up to 8 KiB of fetched messages share the last one's signature (H4), which was in that record.

**First fix.** A parity note for each 64 numbers of a feed, over the messages that prove another. A reply makes the damaged one again from that, without a write, and the holder fetches it back like any other.

| option | verdict |
| --- | --- |
| A signature for each | 64 bytes and a check for every fetched message, on the thinnest links. |
| A second copy of the signature | Useless. It signs a hash of the whole message, and every message in between is a link of the chain. |
| A second copy of each message | Twice the disk, and the copy would mostly share its page. |
| **Parity** | Chosen. One message's size in 64, and nothing for messages that came live. |

*Cost:* a block is read again in each transaction that adds or expires one of its unsigned messages.

That failed at two damaged records in one block. [Digests have replaced it](../damage-costs-one-record.md).

**Test.** `ProofsTest`, and `EarlierFormatsIT` for the parity that is on users' disks.

**Found by.** The store's hunt, seed 5106.
