# B138: a leave was confirmed while a rival root's view that listed the leaver was in use

**How it showed.** In a soak of leaves under cuts and pauses, two sends went out just after a confirmation, in a view that listed the leaver. That run was not traced, but this case shows the same: a member answers one root, and then a rival, for which the leaver has answered too. It installs the rival's view, and is cut off.

**Cause.** The first root vouches that the member has stopped in the leaver's last view, which is true. It never hears of the rival's view.

**Fix.** A leaver that has answered a roll call since its last install asks every member itself, and takes others' word only on who has left. A member that has been told ends any view that lists the leaver (B2).
*Cost:* such a leave sends a frame to every member, and ends unconfirmed if one cannot be reached directly. `Released` names the leavers apart (wire version 3).

**Test.** `ConfirmedLeaveTest.norDoesAnAnswerThatARivalsViewHasFollowed`.

**Found by** a tester.
