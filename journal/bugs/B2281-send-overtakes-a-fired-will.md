# B2281: a send overtakes the will that its client has fired

**Found by** the model tester of the record of requests.

**Symptom.** After `release` with `fire` and then `send`, every member heard the send first. A will also overtook its client's earlier sends that were held.

**Cause.** The release was answered after the first of its two writes, which freed its client's lane. The will then went out under the node's own client, in a queue of its own.

**Fix.** The release is answered once its will has been handed to the group, and holds the lane of the will's priority too. That first attempt takes its turn among the client's sends. A will that must be sent again, because a view ended or it was held for 5 s, still loses its place among them: `aWillThatMustBeSentAgainKeepsItsPlace` is expected to fail. Holding those until the will is confirmed would cost a bridge one round trip for each will, one after another.

**Test.** `RequestOrderTest.aSendFollowsTheWillThatItsClientHasFired` and `andTheWillFollowsItsClientsHeldSend`.
