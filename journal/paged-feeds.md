# Feeds are paged out

**The problem.** Feeds were bounded for each group, and all lived in memory. A node in 200 groups that kept files of 100 bytes filled its heap at about 92,000 feeds, and ran out of memory at every later start ([B1440](bugs/B1440-feeds-fill-the-heap.md)).

**The invariant.** A node's memory does not grow with what its disk holds. `FeedPager` owns it.

| option | verdict |
| --- | --- |
| A bound for the node, beyond which sends are refused | It opens no store that is already full, and takes back documented limits. |
| Smaller feeds | It only moves the number. |
| Unload whole groups | A sender that takes its groups in turn would read 900 feeds for each send. It also forgets what holds for one run. |
| A table of feeds, with an index for each scan | The cleanest, but some twenty scans would each need a column and a migration that a full disk cannot make. |
| **A write-back cache of single feeds** | Chosen. It needs no new format, and below its budget nothing changes. |

Feeds of files and of messages are paged apart, since the scans on the path of a send concern only messages. The one that concerned files, whether any is unshared, became a count.
A weak reference keeps a paged-out feed the same object for whoever still holds it. What holds for one run goes into a note of its own, marked with that run.

**Numbers.** The same sender kept 180,000 files, at 840 a second at first and 640 at the end, with one dip to 330 while the machine was busy.

**A wrong guess.** At first all polls for a feed's receipts ended when it was paged out, since a client asks again. A build that paged everything out before every job failed 11 of 60 seeds of the store's hunt: the polls were dropped before they had gone out. A client's question now keeps them going.

**What it costs.** An offer to a neighbour lists the group's feeds. So a node that exchanges in many groups at once, with more than 16,384 feeds among them, reads them again and again. It is slower then, and that was not measured. Its own unasked polls for receipts may be dropped.
On a full disk a feed that has changed in memory stays there.
