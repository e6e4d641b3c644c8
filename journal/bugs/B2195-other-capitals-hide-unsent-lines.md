# B2195: an invitation in other capitals hid a person's unsent lines

**Found by** the model tester of the page.

**How it showed.** Maria was invited again as maria. Her unsent line and her draft vanished.

**Cause.** Invitations ignore capitals, and the phone's folders did not.

**Fix.** The phone goes on with the spelling under which it holds anything. The server remembers the lines that it has taken by the name without regard to capitals too, or one that was handed in under both would go twice.

**Test.** `UnsentLinesIT.anInvitationInOtherCapitalsFindsThePersonsLinesAndDraft`.
