# B441: a follower never got a stable message that its disk did not take

- **Found by** the `library` and `clients` testers, each, a model.
- **How it showed.** A visitor that followed got 0 of 10 stable orders, as did a follower on a full disk. `sub --resume` beside `pub` missed 500. The page dropped the line that found the disk full.
- **Cause.** The library discarded the live copy in a followed group, trusting that a stored one would come.
- **Fix.** `Follower` holds up to 32 MiB of live copies, and tells one when [no stored one will come](../consumers.md). Those may be out of their author's order. `sub --resume` warns of a failed disk and goes on.
- **Test.** `KeepingTest`.
