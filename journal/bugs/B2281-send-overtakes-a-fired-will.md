# B2281: a send overtakes the will that its client has fired

**Found by** the model tester of the record of requests.

**Symptom.** After `release` with `fire` and then `send`, every member heard the send first. A will also overtook its client's earlier sends that were held.

**Cause.** The release was answered after the first of its two writes, which freed its client's lane. The will then went out under the node's own client, in a queue of its own.

**First fix.** The release is answered once its will has been handed to the group, and that first attempt takes its turn among the client's sends, with no limit on its hold.

**What that left.** Any second attempt went to the end of the line, a second later. A seeded test of wills and sends through splits failed under all of eight seeds. Reading found four more ways, each then shown by a test: the client's full line refused the will; the disk failed before the firing; the will passed a send that still waited in the node at its priority; and a release did not know the priority of a claim that was still queued.

**Fix.** A will has one place from its release until its delivery. In the node the release's entry in `StoreQueue` becomes the will's (`Turn`). In the protocol it *insists* (O5): no full line refuses it, and one that is beyond its view's cut goes back to the head of the outbox, before anything is sealed in the next view. The release is admitted at its will's size, so the will needs no room of its own. A disk that fails is treated as one that hangs, and the will goes from memory. `Wills` had three jobs, and is now `Wills`, `Endings` and `WillSender`.

**Not chosen.** Holding the client's later sends until the will is delivered needs no change to the protocol, but costs a bridge one round trip for each will, one after another.

**Cost.** A member that had the first copy, and is back in the very next view, hears the will twice. It did before too.

**Test.** `RequestOrderTest`, from `aSendFollowsTheWillThatItsClientHasFired` to `willsAndSendsKeepTheirOrderThroughAnySplits`.
