# B1561: a bare payload at QoS 0 could come twice

**Cause.** The bridge sends again what a split has cut short. Other bridges know the second copy by the id in its envelope, but a publication to the group's own topic has no envelope, so that `harrow chat` can read it. If the split healed at once, members that had delivered the first copy got the second too.

**Options.** Failing every `unknown` bare payload would lose it for this side at each split. At QoS 1 it would gain nothing either: MQTT allows repeats there, and a 3.1.1 client answers the closed connection by sending it again itself.

**Fix.** At QoS 0 it goes again unless the view lists a device that was in the first copy's view and did not move on with the sender, and the first copy had really left. Then it is refused, with that reason.

**Test.** `LanesTest.aBarePayloadAtQos0DoesNotGoAgainToMembersThatMayHaveHadIt`.
