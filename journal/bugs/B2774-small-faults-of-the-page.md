# B2774: small faults of the page

**Found by** the model tester of the page.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `withdraw` an idle page closed in up to 2 s, and not within one. | An invitation was looked at only before a write. | It is looked at twice a second. | `RequestsTest.anIdlePagesInvitationIsLookedAtBetweenItsBeats` |
| "You are not in ops" stayed when the person was in it again. | Only the person's next act cleared it. | It goes when it is no longer true. | `GroupsIT.aComplaintOfNotBeingInAGroupEndsWhenThePersonIs` |
| A server's restart repeated a gap of kept lines. | The note was named by the run. | It is named by the gap's cursor. | `UnsentLinesIT.aRestartedServerRepeatsNoGapOfKeptLines` |
| After a join by keyboard the focus was nowhere, and Escape did not close the field for a group's name. | Neither was handled. | The box takes a focus that nothing else has. | `GroupsIT.aJoinByKeyboardEndsInTheBox` and the one after it |

**Left as it is.** If the node is killed between saving a line and saying so, its author sees it twice: as saved, and as unknown, with a hint that the two may be one. The server never learned the line's id, and the person may have a second phone, so only they can tell. `TypingIT.anEarlierLineIsNotTakenForOneInDoubt` holds the hint.
