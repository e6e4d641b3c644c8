# B813: a lying member can have a leave confirmed (open)

**Found by** a model that read the list of limits, and doubted this one.

**How it shows.** The leaver is told `confirmed` while another member still sends under its key.

**Cause.** `Departure` takes one member's word for all the others.

**Tried, and undone.** The leaver took each member's word only for itself. The marked test then passed, as did 120 seeds of the hunt. But among 90 members on 600 ms and 256 kbit/s, three honest leaves of three ended unconfirmed, where all had been confirmed.

**Why it is open.** Summed tags, as for `stable`, [have been built](../silence-and-one-word.md#a-leave-on-everybodys-word), but have not been through the lab's trials. The liar holds the key anyway, so the harm is the false word alone.

**Test.** `MisplacedFrameTest.aLeaveIsNotConfirmedWhileAMemberStillSends`, which is expected to fail.
