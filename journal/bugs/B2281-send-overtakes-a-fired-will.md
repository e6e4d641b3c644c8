# B2281: a send overtakes the will that its client has fired

**Found by** the model tester of the record of requests.

**Symptom.** After `release` with `fire` and then `send`, every member heard the send first. A will also overtook its client's earlier sends that were held.

**Cause.** The release was answered after the first of its two writes, which freed its client's lane. The will then went out under the node's own client, in a queue of its own.

**Fix.** The release is answered once its will has been handed to the group, and holds the lane of the will's priority too. That first attempt takes its turn among the client's sends. A will that was held for 5 s used to be sent again, at the end of the line; it is now held without limit. One that must be sent again because its view ended still loses its place. Holding those until the will is confirmed would cost a bridge one round trip for each will, one after another.

**Test.** `RequestOrderTest.aSendFollowsTheWillThatItsClientHasFired`, `andTheWillFollowsItsClientsHeldSend` and `aWillThatIsHeldForLongKeepsItsPlace`. `aWillThatMustBeSentAgainKeepsItsPlace` is expected to fail.
