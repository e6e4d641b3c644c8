# B2743: a later reader got an author's messages reversed, with no gap and no mark

**Found by** the model tester of clients.

**How it showed.** A device was told `may_have_belonged` and then "closed". The earlier "open" came after a heal. A follower that resumed then, and a consumer, got "closed" and "open" and nothing else.

**Cause.** The gap was all that said so, and it ends when its message comes. Consumers lost `out_of_reach` in the same way.

**Fix.** A late message that is told after a later one of its author is marked `unordered`, whatever let the other pass. A follower is then also still told `may_have_belonged`, as it was `out_of_reach`.

**Cost.** A reader that had the gap sees the mark too.

**Test.** `OvertakenTest`, and `LeftOutTest.butALaterFollowerIsToldItIfTheOrderStaysBroken`.
