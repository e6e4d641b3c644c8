# B102: a leave was confirmed while a later view that listed the leaver was in use

**How it showed.** After B1's fix. The leaver answered a roll call and left without its install. Another member installed that view, and was paused and cut off. The leave was confirmed, and that member then sealed in the view.

**Cause.** B1's fix vouched for everybody who had answered from the leaver's last view, even if they had been lost in the next one, whose key has the leaver's leaf in it.

**Fix.** A member that does not come along from a view is no longer vouched for in earlier ones either. The leaver asks it directly. *Cost:* that leave ends unconfirmed if it cannot be reached, as it did at 823493d.
A view that the answering member never hears of is B138.

**Test.** `ConfirmedLeaveTest.norDoesHavingLeftItForAnotherThatListsTheLeaver`. The tester's script now passes on real processes.

**Found by** a tester.
