# B2100: a message was kept for a name's last device, and not for the one in the view

**Found by** the store's hunt, in seed 747, once registrations of those who are present had been put off.

**How it showed.** An authority of an earlier release had issued a name again, with a new key. The new device joined a side that had not heard of the old one's revocation, and was told a kept message live. After the heal it lost its disk. It then got a gap, and never that message.

**Cause.** The author had seen the new device in a view, and still held the old one's registration, which counted first. So the list named the old credential, and after its revocation no holder gave the message to anybody of that name.

**Fix.** A sighting counts if its credential is held and is the later one (`Belongings`).

**Test.** `RegisterTest.aNamesNextDeviceIsKeptForBeforeItsRegistrationComes`, and that seed in `HuntTest`.
