# B1200: a message that had been given up was overtaken again beside its author

**Found by** the store's hunt, in seed 40374. It takes only splits.

**How it showed.** A follower was told an author's second message while no holder of the first was within reach, as is promised. When the author came back, the follower was told the third and fourth before the first. So "cancel" could come before "go", with their author in the view.

**Cause.** A message waited only for the one just before it, and the node forgot what it had given up.

**Fix.** The node saves the times that it has given up (`Overtaken`). In a later view the author's next message waits for them, by the same listing and echo as for any predecessor (H6).

At first they were awaited in the same view too. Reading showed that a long backlog behind a hole would then be let through only a batch at each read.

*Cost:* after such a hole, the author's first live message in a new view reaches followers about a second later, or after what it had overtaken.

**Test.** `AuthorOrderTest.whatWasGivenUpComesBeforeAnyFurtherMessageOnceItsHolderIsBack` and `andHoldsUpNoneIfItHasExpired`.
