# B2240: a visitor could not fetch its own kept messages

**Found by** the model tester of kept messages, from the store hunt's seed 9100328.

**How it showed.** A visitor lost its disk, and sent a key again while it was alone. The members kept the old state, with no conflict. A device that only ever runs `pub` never relearned its tokens either.

**Cause.** `Entitlement.firstAdmitted` gave a visitor only the feeds that list it as one, and an author is listed as a member.

**Fix.** A device is admitted to the feeds that its own keys have signed. *Cost:* a visitor with an emptied disk fetches its unexpired messages.

**Test.** `FinalFateTest.aVisitorMeetsItsLostMessageAndReplacesIt`.
