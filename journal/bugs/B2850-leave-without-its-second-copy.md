# B2850: a leave from a named group was undone, although it should have had a second copy

**Found by** a model tester of the operator's tools.

**How it showed.** A device left a group that its settings name, was upgraded from `ae18ae94`, and later lost its state. It joined again, unasked. So did one whose `groups` had lost its last bytes, beside a whole `groups-left`.

**Causes.** The second copy was written only at a new leave. And of two copies with one serial number, the state directory's was believed.

**Fix.** A node that has never noted a leave takes over those of its register, at its start. It does so only then, since a register may be an old one whose leave a join has ended. Of two copies with one number, the longer counts.

**Test.** `NamedGroupsTest`'s last three. The first two call a method that the fix added, so they were not seen to fail. The tester's script shows that case on real nodes, before and after.
