# B192: a flood in one group stops another on the same link

**How it showed.** Two groups shared a local link of 2 Mbit/s. While one was flooded for 50 s, not one `urgent` send of the other got through.

**Cause.** Groups took turns to be polled first only while the uplink's budget was short. When a link's own window was, the first group took all its room in every poll.

**Fix.** When a group has waited for room on a link, the first is drawn by lot. In the tester's script the urgent sends now wait 0.7 s at most. *Cost:* none was measured.

**Test.** `GroupsTakeTurnsTest`.

**Found by** a tester.
