# B187: a root waited for a latecomer, and then called again anyway

**How it showed.** In one random network of 84, at 570 ms, the view after a head's crash came after 5.05 s.

**Cause.** One of its orphans moved below a member that had answered. The root knew so, and would call again (V5). But it had also found that member by a probe, and first gave it 1.5 s to attach.

**Fix.** While it may still call again, the root does not wait for one that is known to be back in the tree.
*Cost:* none known.

**Test.** `DropoutTest.butNotForOneThatIsKnownToBeBack`.

**Found by** review.
