# B19: an `unknown` message was delivered by a member that `moved_with` names

**How it showed.** In about one random schedule of 3,000.

**Cause.** That member answered the roll call, and was cut off before its install. It then met another side, which held the message. The sender said `unknown` as it installed, when it could not yet know who else would: the last frame of any exchange can be lost.

**Fix.** The sender keeps `unknown` back until everybody is known to have installed the next view, or until a later view has been announced, which names only those who did. So nobody whom every `moved_with` since then names delivers the message. The latest alone can also name members that came from another side in between, and delivered it there.
The member still delivers it, on the other side, as the contract allows: it cannot tell this case from one in which no view was made, and would lose messages in every abandoned roll call. An earlier `view` may therefore have named it. **Still open:** a sender that leaves or is stopped first gets the outcome at once, and no further view. It cannot wait to know, since a leave ends within 5 s. No outcome can be better: the sender sees the same whether the named member installed the view and was then cut off, or was cut off first. And that member, which never installed the view, did not in fact move with the sender, so `unknown` keeps its promise; it is `moved_with` that misleads.
*Cost:* `unknown` comes a round trip through the tree later, as `partial` does.

**Test.** `UnknownYetDeliveredTest`. Its case of a sender that leaves is expected to fail. It replaces a test that expected the member to deliver nothing.

**Found by** review.
